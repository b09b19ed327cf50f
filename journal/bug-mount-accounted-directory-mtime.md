# The mount shows an outdated mtime for a directory whose dirfrag the job has written (open)

**Found by** a tester, a model, who read [an earlier fix](bug-mount-published-directory-mtime.md). A random load showed it too.

**Steps.** Either of these gives the directory's mtime from before the creation, until reopening:

1. Create a file, crash the MDS, `plan`, and `publish --subtree /`.
2. Create a file through the mount, `plan --restart`, `publish --subtree /`, and overwrite that file. The mtime is right until that write.

**Cause,** by reading. The planned fnode has its mtime accounted, but the directory's inode gets it only with the ancestors' statistics.
`DirectoryReader::read_unaccounted_mtime` ignores such an fnode once a publisher, or the mount's claim, has stored it. It also reads no fnode
of a directory that is only switched.

**Fix.** None yet.

**Test.** `test_mount_accounted_directory_mtime.py`, whose cases `inside` and `journaled` are expected to fail.
