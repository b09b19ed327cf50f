# A shared inode number gives away a file that was never renamed (open)

**Found by** a tester, a model, who tested [a fix](bug-owner-after-stock-reset.md). That fix introduced it.

**Steps.** Two users' files have one inode number, and one user's dirfrag is lost. The journal is intact. The surviving dentry keeps its owner
and gets the other user's data, with `inode-reused`. It takes a removed snapshot of an unrelated directory, or a `chmod` after the last write.

**Cause.** `has_backtrace_before_rename` needs no evidence of a rename. Any snapshot raises the `first` of all later dentries, and a file's
creation sets `backtrace_version` too.

**Not fixed, and no code was tried.** By reading, an inode does not record whether its creation or a rename set `backtrace_version`, and the event of
a rename lacks the `oldest_snap` that would show a snapshot of the file. Undoing the rule would make intact files root's after an ordinary failover
and one lost dirfrag. This bug needs a second fault, which gives the dentry's owner that data before any recovery.

**Test.** `test_shared_inode_number_without_rename.py`. Its `snapshot` and `chmod` cases are expected to fail. The latter passes if the MDS
writes the backtrace more than a second after the `chmod`. It was run only on Ceph 16.
