# The plan stored a snapshot's inode twice

**Found by** a tester, a model, with `test_core_duplicate_snapshot_inode.py`.

**How it showed.** A file moved to another rank, was in a snapshot, grew, and moved back. One journal was lost, so its stale first dentry was the head. The MDS logged
`loaded dup inode`, and the snapshot's intact entry vanished, with no finding.

**Cause.** A head that grows is copied for its snapshots. That path alone did not ask whether a primary snapshot dentry already has the inode at that id.

**Fix.** It does. Such a snapshot keeps its stored entry, and the head's name gets `snapshot-entry-inferred`.

**Not built.** A test for two primary dentries of one inode and id in the check of the plan.

**Cost.** None.

**Test.** `test_duplicate_snapshot_inode.py`.
