# A rebuilt snapshot entry followed the head (SNAP-3)

**Found.** By a tester, a model. A private file was snapshotted, and then published, linked and snapshotted again. After
the loss of its first dirfrag, another user could read it in the first snapshot, and `rm` emptied it there.

**Cause.** The rebuilt dentry was remote if its id was at most that of the last `old_inode`. But `old_inodes` start only
when a file gets a link or a realm, and for an earlier id the MDS serves the head.

**Fix.** The evidence has the ranges of the `old_inodes`. An id outside them gets a primary dentry, for root only.

**Cost.** A few bytes of evidence for each run of `old_inodes`.

**Tests.** `test_snapshots_uncovered_remote.py`, `SnapshotViewTest.RebuiltDentryIsRemoteOnlyWhereAnOldInodeServesIt`.
