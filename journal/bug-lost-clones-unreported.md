# Lost clones read as zeros with no finding (SNAP-7, L12)

**Found.** By a tester, a model: the loss of a PG that held the last object of a file that was rewritten shorter after a
snapshot, or of a deleted sparse file.

**Cause.** A live file was checked up to its present size. A deleted one had no size in the evidence, and was checked up
to one index beyond its last surviving object.

**Fix.** The evidence has the size of each snapshot dentry and `old_inode`, and the layout. The check runs when the inode
is placed, where its snapshots are known, and reports only those that read the absent object. That replaces the guess of
the size and the pool, and its false findings.

**Cost.** A few bytes of evidence for each snapshot dentry. A file with `old_inodes` no longer takes the path for intact files.

**Tests.** `test_snapshots_lost_clones.py`, `SnapshotViewTest.AbsentObject*`.
