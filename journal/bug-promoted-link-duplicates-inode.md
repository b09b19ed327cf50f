# The MDS aborted at the next change of a promoted hard link (SNAP-10)

**Found.** By a tester, a model, in a matrix of short histories: `FAILED ceph_assert(!p)` in `MDCache::add_inode`. If the
file had also grown, one of its names left the snapshot.

**Cause.** A backtrace had moved the primary dentry onto the file's only other link, so the plan saw no hard link any
more. It gave the old name a primary snapshot dentry, while the head kept the link's `first`. The next copy-on-write
made a second primary dentry with the same inode and `last`.

**Fix.** From the link's `first` on, a promoted link uses `old_inodes`, and its former names are remote dentries.

**Cost.** None.

**Tests.** `test_snapshots_duplicate_copy.py`, `SnapshotViewTest.FormerNameOfAPromotedLinkBecomesARemoteSnapshotDentry`.
