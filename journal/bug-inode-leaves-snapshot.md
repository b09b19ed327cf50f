# Files and directories left their snapshots in later use (G4)

**Found.** By a model, with the feature workload. The tree was right after the recovery. After a later unlink or rename
and an MDS failover, an open file, a promoted link, an empty deleted file or a directory was gone from its snapshot.

**Cause.** There were two. The planner took a directory's realm for the set of snapshots that contain it, although a
directory that is moved below a newer realm is in snapshots that its realm lacks, and the MDS then discards their
dentries. And the event of an unlink or rename lacks the `old_inode` that the operation makes, so only a stored
`old_inode` survives a failover. Journal replay stores one when it recovers an open file, reintegrates a stray or gathers
statistics, and the repair did not.

**Fix.** `Realm::visible_snap_ids` has the snapshots in which a path leads to a directory, and a realm that lacks one
gets it. The repair stores an `old_inode` wherever replay does, and for a journaled stray of any size.

**Cost.** Larger dentries for those inodes, and a second list of ids for each cached realm.

**Tests.** `test_snapshots_after_failover.py`, and in `test_snapshots.py` the promoted link after an unlink and the empty
file that a journaled unlink removed. Two of them also run with the stock replay as a control.
