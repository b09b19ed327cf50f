# A creation that failed with EROFS was stored

**Found by** a tester, a model, with a mount under faults that was compared with a local copy. A paused mount lost its lease
and resumed. One `mknod` failed with EROFS, and the next mount had the file.

**Cause,** by reading. For a file outside the first data pool, `TreeWriter::create_inode` reads the dentry again after the commit.
If the mount is closed by then, that read throws an error that does not count as an unknown outcome.

**Fix.** An error of that read is an unknown outcome, which gives EIO, as in the steps that store a file's data. So is every
error in `WriteLog::commit_transaction` once the transaction is logged.

**Wrong guess.** One failure after the fix was taken for a second cause. That binary had a stale object file without the fix.

**Tests.** `test_mount_refused_creation.py`, which depends on a race, and `PendingTransactionTest.ALoggedCreationNeverFailsWithErofs`.
