# A snapshot that the snap table has only prepared vanishes with no finding after a journal loss (open)

**Found by** a tester, a model, with seed 98001 of the feature workload. The stored snap table had an acknowledged snapshot as a
pending update, and the end of rank 0's journal was lost. The snapshot was neither restored nor reported.

**Cause.** `SnapTableReplay` passes on only the ids of pending updates. They count as rolled back also if a journal is incomplete.

**Not fixed, and not yet tried.**

**Test.** `test_snapshot_prepared_before_lost_tail.py`, expected to fail.
