# A shared inode number gives away a file that was never renamed (open)

**Found by** a tester, a model, who tested [a fix](bug-owner-after-stock-reset.md). That fix introduced it.

**Steps.** Two users' files have one inode number, and one user's dirfrag is lost. The journal is intact. The surviving dentry keeps its owner
and gets the other user's data, with `inode-reused`. It takes a removed snapshot of an unrelated directory, or a `chmod` after the last write.

**Cause.** `has_backtrace_before_rename` needs no evidence of a rename. Any snapshot raises the `first` of all later dentries, and a file's
creation sets `backtrace_version` too.

**Fix.** None yet.

**Test.** `test_shared_inode_number_without_rename.py`. Its `snapshot` and `chmod` cases are expected to fail. The latter passes if the MDS
writes the backtrace more than a second after the `chmod`. It was run only on Ceph 16.
