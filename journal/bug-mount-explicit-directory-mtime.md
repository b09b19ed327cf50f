# A directory mtime that was set through the mount reverted after `--restart`

**Found by** a tester, a model. `cp -a` creates entries and then sets the directory's mtime. The next job replaced it with the time
of the last entry.

**Cause.** The mount left `dirstat.mtime` behind the dirfrag's mtime, which to a job and to an MDS means a later change.

**Fix.** Whenever the mount stores a directory's inode, it raises `dirstat.mtime` to that of the dirfrags.

**Cost.** One read of the fnodes for each such write.

**Test.** `test_mount_directory_mtime_after_restart.py`, which also has an entry that is created after the mtime was set.
