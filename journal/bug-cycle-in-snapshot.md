# A rebuilt snapshot had a cycle

**Found.** By a model, in seed 50178 of the feature workload. libcephfs overflowed its stack in the snapshot.

**Cause.** A directory that had been moved into a damaged directory was inferred into an earlier snapshot, below its own
descendant. The check for cycles covers only the head.

**Fix.** A directory returns only under an earlier name, in a directory that the snapshot already shows and that is not
below it. No inferred link can then close a cycle.

**Cost.** One walk up the cached realms for each inferred link of a directory.

**Tests.** `SnapshotCycleTest`.
