# An open file made its earlier snapshots uncertain

**Found by** a tester, a model, in the findings of undamaged crashes.

**How it shows.** After a snapshot, a file is opened for writing and renamed, and the MDS writes its backtrace. After a crash, the file has
`mtime-uncertain`, and the snapshot `snapshot-uncertain`. The tree is right.

**Cause.** `report_losses` passes each finding of severity `review` to all snapshots of the inode, even to those with a snapshot dentry.

**Fix.** `mtime-uncertain` is about the head's attributes, not about the shared objects. It passes only to the snapshots from the head's
`first` on that no stored old_inode serves.

**Failed attempt.** Counting the old_inodes that the plan adds hid a true finding: they copy the head's mtime.

**Tests.** `test_snapshot_before_open.py`. Its `writable` case failed before. So did the one with a hard link, whose later snapshot must
stay uncertain.
