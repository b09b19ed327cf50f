# An incomplete snapshot had no count (K2)

**Found.** By a model, on a site of 130,000 files. All 12 snapshots of the root were reported as lost in the same words,
although 0.2% of their entries were missing.

**Cause.** The planner recorded only whether a snapshot was affected.

**Fix.** `snapshot-incomplete` and `snapshot-uncertain` give the number of affected inodes.

**Cost.** One small record for each affected snapshot and batch of inodes.

**Tests.** `SnapshotRealmTest.IncompleteSnapshotCountsTheAffectedInodes`.
