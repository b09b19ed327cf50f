# Snapshots behind a damaged snap table event were dropped with no finding

**Found.** By a tester, a model: 80 bytes of rank 0's journal, and all of rank 1's, which had the directory's realm.

**Cause.** An event does not hold the id that it takes, so after a gap the replay discarded each creation.

**Fix.** A committed creation keeps its name and directory. Unless the realm has it, it is `snapshot-lost` at its path.

**Not fixed.** The snapshot is not restored. The table's versions count the missing events, but a rename takes no id, so
they do not fix the id, and a wrong one would show another time's data.

**Cost.** None.

**Tests.** `SnapTableReplayTest.KeepsTheNameOfACommittedCreationAfterAMissingEvent`,
`test_snapshot_behind_a_gap_in_the_table_events_is_restored_or_named`.
