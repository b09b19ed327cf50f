# A directory's mtime missed the changes of other mounts (MOUNT-6)

**Found.** By a tester, a model. A second mount showed a new entry beside the old mtime. After a remount, a `chmod` of the
directory lost the new mtime for good.

**Cause.** Only the writing process's memory had it.

**Fix.** Other mounts read it from the fnodes' unaccounted `fragstat`.

**Cost.** Once a mount has written, a `stat` of a directory reads its fnodes, at most once per second.

**Tests.** `test_mount_directory_mtime.py`.
