# A backtrace in a file's former pool counts as foreign

**Found by** a tester, a model, in feature seed 1212068.

**How it showed.** A file changed its pool, was deleted, and lost its object in the new pool. The recovery removed its dentry as if nothing
remained. A second recovery put it into lost+found/leaked, for its backtrace in the former pool.

**Cause.** `list_own_pools` does not include the inode's `old_pools`, so `discard_foreign_backtraces` drops that backtrace.

**Fix.** If no other backtrace remains, the planner reads `old_pools`. A backtrace in such a pool then counts as an object of the inode.

**Rejected.** Adding `old_pools` to `list_own_pools` would let the users of the former pool move the file with a forged backtrace.

**Cost.** One read of the dentry for each such inode.

**Tests.** The `lost` case of `test_backtrace_in_old_pool.py` failed before. `OldPoolTest` has a forged location, and an unrecorded pool.
