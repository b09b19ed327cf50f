# After a journaled rename, a deletion destroyed the file in its snapshot (SNAP-8, L8)

**Found.** By a tester, a model, with no damage: a snapshot, a rename, a crash, `recover`, and later `rm`. The snapshot's
file read as zeros, or gave EIO if it had a hard link or was a directory. The stock replay does the same.

**Cause.** The defect is Ceph's: the rename's event has the inode with its new `first`, but without the `old_inode` and the
`oldest_snap` that the rename makes. The plan copied that inode, although it also had the snapshot dentry that proves
the range. It added the `old_inode` only to strays and to lost+found.

**Fix.** That exception is gone. Every inode that the plan writes gets an `old_inode` for the remote dentries that have
none, and an `oldest_snap` no later than its snapshot dentries.

**Cost.** A larger dentry. An inode that an earlier stock replay has stored in this state is intact to the plan, and stays.

**Tests.** `test_snapshots_journaled_rename.py`, `SnapshotViewTest.Renamed*InAJournal*`.
