# A write by a replaced hard link overwrote another file

**Found.** By a tester, a model. A journal had replaced `/work/data`, a hard link to `/backup/data`. With only `/backup`
published, a write to `/work/data` changed `/backup/data`.

**Cause.** The kernel opens an inode, not a name, so the fence saw only the primary dentry.

**Fix.** A file that is reached by a name that the repaired tree lacks gets a FUSE node id of its own, which refuses
writes. Its `st_ino` and attributes are those of the inode.

**Other attempts.** The first fix of the two views closed such names only to users other than root.

**Cost.** The kernel caches such a file twice.

**Tests.** `test_mount_fenced_hard_link.py`.
