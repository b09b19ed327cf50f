# The mount shows an outdated mtime for a directory whose dirfrag the job has written

**Found by** a tester, a model, who read [an earlier fix](bug-mount-published-directory-mtime.md). A random load showed it too.

**Steps.** Either of these gives the directory's mtime from before the creation, until reopening:

1. Create a file, crash the MDS, `plan`, and `publish --subtree /`.
2. Create a file through the mount, `plan --restart`, `publish --subtree /`, and overwrite that file. The mtime is right until that write.

A journaled `utimes` of a directory was not shown either.

**Cause.** The plan writes a directory's times with its statistics. If the parent has no other change, that is as late as the
reopening, and the mount read the stored inode.

**Fix.** `TreeWriter::apply_directory_mtime` takes the times from the planned inode, unless the stored one has a higher version.

**Failed attempt.** Using the mtime of accounted and planned fnodes too fixed only the second history.

**Cost.** A `stat` of a directory looks up the plan's changes to its parent's dirfrag, which are cached.

**Test.** `test_mount_accounted_directory_mtime.py`. Its cases `inside`, `journaled` and `unpublished` fail without the fix.
