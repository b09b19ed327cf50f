# An intact file becomes root's after a stock journal reset and a later dirfrag loss

**Found by** a tester, a model, who tried stale backtraces against [a fix](bug-shared-inode-number.md). That fix introduced it.

**How it shows.** Root moves a user's file out of root's directory. `recover_dentries` and `journal reset` follow a crash, and the MDS
serves again. After the loss of that directory's dirfrag, the file gets uid 0, gid 0 and mode 0600, with `inode-reused`.

**Cause.** `check_backtrace_owner` takes complete journals as proof that no rename explains the backtrace. A journal counts as complete
once its reset event is trimmed.

**Fix.** A rename sets the inode's `backtrace_version` and ctime. If the backtrace has a lower version than that, and its object an mtime
between the btime and the ctime, the file keeps its owner, as after the loss of a journal. It still gets `inode-reused`.

**Wrong guess.** That no MDS writes the former name after the rename. A second tester, a model, showed that it does
[for a snapshot's inode](ambiguous-backtraces.md#the-backtrace-of-a-snapshots-inode-outlives-its-dentry), after an ordinary failover. So if the dentry's `first` shows an earlier snapshot, only an object that is
older than the btime makes the file root's. On a filesystem with snapshots, most shared numbers are therefore only reported.
Both conditions were [narrowed](bug-shared-inode-number-without-rename.md) later.

**Rejected.** Undoing the rule gives one user's data to another. The version alone would do so whenever the other file's is the lower one.
The size is no evidence: a later file that writes fewer bytes leaves it as it is.

**Limits.** If a tool such as `cephfs-data-scan` has written the object since the ctime, it looks like that of a later file with the same number,
and the file becomes root's. Another user's file whose version and mtime both fit is only reported.

**Cost.** One read of the dentry for each file whose backtrace names a directory that no other record has, if the journals are complete.

**Tests.** The `reset` case of `test_owner_after_stock_reset.py` and the `failover` case of `test_moved_file_keeps_its_owner` failed before. `ForeignBacktraceTest` has each condition.

The `data-scan` case shows the first limit, and is expected to fail. It passed while the scan ran within a second of the rename.
