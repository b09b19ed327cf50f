# A backtrace in a file's former pool counts as foreign (open)

**Found by** a tester, a model, in feature seed 1212068.

**How it showed.** A file changed its pool, was deleted, and lost its object in the new pool. The recovery removed its dentry as if nothing
remained. A second recovery put it into lost+found/leaked, for its backtrace in the former pool.

**Cause.** `list_own_pools` does not include the inode's `old_pools`, so `discard_foreign_backtraces` drops that backtrace.

**Fix.** None yet.

**Test.** `test_backtrace_in_old_pool.py`. Its `lost` case is expected to fail.
