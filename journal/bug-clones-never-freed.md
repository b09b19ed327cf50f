# The clones of a snapshot that no directory has were never freed (K10)

**Found.** By a model, for a lost snapshot. Seed 70003 of the feature workload later showed a second way to get there: a
`snapshot-lost` finding although no name had been destroyed. That snapshot's `rmdir` had reached its realm on rank 1, and
the table's events were lost with rank 0's journal.

**Cause.** Only the table's own events made the OSDs trim an id. And the scan kept only the newest journaled copy of a
realm, so it took the id for an unknown snapshot's.

**Fix.** If the table is incomplete, a snapshot counts as removed if the table or any copy of a realm lists it, and the
newest copy lacks it at a higher sequence. The repaired table has the OSDs trim it, and it has no finding.

**Not fixed.** The clones of a snapshot that is really lost stay, as its finding says. Trimming them would destroy the only
copy of that data, which can still be read from RADOS by its id. Restoring the id as a snapshot of an empty directory in
lost+found would let the operator free them with `rmdir`, but was not tried. The operator can free them through librados, as
`docs/snapshots.md` describes and `test_documented_commands_free_the_clones` does. The monitors refuse that with EOPNOTSUPP until the pool
has had a snapshot removed, so the procedure removes a temporary one first.

**Cost.** One small record for each snapshot of a realm, whenever a journal changes that realm.

**Tests.** `SnapshotRemovalTest`. `test_lost_snapshot_clones.py` is expected to fail.
