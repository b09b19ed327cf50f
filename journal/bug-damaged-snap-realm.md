# A damaged snap realm was copied into the snap table (INPUT-12)

**Found.** By two testers, both models. One flipped bit in a snapshot's id made the MDS abort after `recover`, although the
stock replay survived it. Other bits of a realm or an `old_inode` aborted it either way. A flipped bit in the table's
`last_snap` made a journaled snapshot appear twice.

**Cause.** A realm only had to decode, `old_inodes` were not checked, and the realm's id replaced the intact table's.

**Fix.** Values that no MDS writes are corrected, with `snap-realm-stale`. A snapshot is recognized by its name and stamp:
a valid realm's id wins over the table's, and the table's over an invalid realm's.

**Rejected.** Treating the dentry as corrupt. That would lose the directory's owner and its other snapshots for one bit.

**Cost.** An `old_inode` with an invalid key serves only its first snapshot.

**Tests.** `test_damaged_snap_realm_does_not_abort_the_mds`, `SnapshotRealmTest.InvalidValues*` and
`SnapshotIsNotRestoredUnderASecondId`.
