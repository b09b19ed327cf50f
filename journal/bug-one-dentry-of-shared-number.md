# Open: two inodes with one number are merged if one dentry is lost (L6)

**Found.** By a reviewer, a model. After a reset of the inode table, two files have one number. If one dentry is lost, the
other gets the data of both, with no `inode-reused`.

**Cause.** A backtrace has no btime or owner, so it cannot be told from that of the surviving dentry.

**Why it is open.** One dentry, and a backtrace at another name, is exactly what a lost rename leaves. With complete journals, it is
also what a rollback of the metadata pool or an earlier `cephfs-journal-tool journal reset` leaves. Making each such file
root's would take millions of renamed files from their owners, so no fix was built.

**Tests.** `test_surviving_dentry_does_not_get_another_users_data`, which is expected to fail.
