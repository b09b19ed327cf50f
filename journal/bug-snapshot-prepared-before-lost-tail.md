# A snapshot that the snap table has only prepared vanishes with no finding after a journal loss

**Found by** a tester, a model, with seed 98001 of the feature workload. The stored snap table had an acknowledged snapshot as a
pending update, and the end of rank 0's journal was lost. The snapshot was neither restored nor reported.

**Cause.** `SnapTableReplay` passes on only the ids of pending updates. They count as rolled back also if a journal is incomplete.

**Fix.** If any rank's journal has lost entries, each pending creation counts as committed, as a peer's prepared update does. The
snapshot is then restored from the table, or reported as lost if its id is unknown.

**Cost.** A creation that the crash interrupted can appear. While an update is pending, the other ranks' journals are read once more.

**Gap.** The first fix tested only rank 0's journal, but the rank of the snapshot's directory journals the creation before rank 0 commits it.

**Tests.** `PreparedSnapshotTest`, and `test_snapshot_prepared_before_lost_tail.py`.
