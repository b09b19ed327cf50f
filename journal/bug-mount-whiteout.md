# A synced rewrite was dropped beyond the first object (MOUNT-1)

**Found.** By a tester, a model. After `cp` over a file whose removed snapshot was not yet trimmed, bytes from 4 MiB on
were zeros.

**Cause.** A removed object with clones is a whiteout, which keeps its `truncate_seq`. The OSD cuts a write with an older
sequence to the object's size, and the mount extended only objects that existed.

**Fix.** It extends every absent object, and every one that has a `truncate_seq`, whatever the inode says.

**Cost.** One more read per flush, and one more write per new object.

**Tests.** `test_mount_whiteout.py`.
