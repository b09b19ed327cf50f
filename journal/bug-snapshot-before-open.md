# An open file makes its earlier snapshots uncertain (open)

**Found by** a tester, a model, in the findings of undamaged crashes.

**How it shows.** After a snapshot, a file is opened for writing and renamed, and the MDS writes its backtrace. After a crash, the file has
`mtime-uncertain`, and the snapshot `snapshot-uncertain`. The tree is right.

**Cause.** `report_losses` passes each finding of severity `review` to all snapshots of the inode, even to those with a snapshot dentry.

**Fix.** None yet.

**Test.** `test_snapshot_before_open.py`. Its `writable` case is expected to fail.
