# A moved file becomes root's although it changed after a data scan (open)

**Found by** a tester, a model, who tested [a fix](bug-shared-inode-number-without-rename.md). That fix introduced it, by widening
[a known limit](bug-owner-after-stock-reset.md).

**How it shows.** Root moves a user's file. A crash, `recover_dentries`, `journal reset` and `scan_extents` follow. The file then gets a `chmod` or
a hard link. After the loss of its former dirfrag it has uid 0, gid 0 and mode 0600, with `inode-reused`. Before that fix it kept its owner.

**Cause.** `has_backtrace_before_rename` (`src/merge/untrusted_backtraces.cc`) assumes that an object's mtime is that of a backtrace from before the
rename, or of a write. `scan_extents` sets it too.

**Fix.** None yet. By reading, the evidence equals that of the `chmod` case of `test_shared_inode_number_without_rename.py`, which needs root as owner.

**Test.** `test_owner_after_data_scan_and_chmod.py`. Its `data-scan` case is expected to fail.
