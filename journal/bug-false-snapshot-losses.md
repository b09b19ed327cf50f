# Intact snapshots were reported as incomplete or lost

**Found.** By a model, in 11 seeds of the feature workload, once a `lost` finding had to be true.

**Cause.** There were three. A realm also has the snapshots that precede its directory or its move, and damage below it
counted for those. A dirfrag that the MDS had not stored yet counted as lost once any journal was damaged. And the id
that a removal takes was taken for a lost snapshot.

**Fix.** A snapshot is incomplete only if a dentry leads to the damage in it. Where a lost journal entry may have had
such a dentry, or an id has neither a name nor clones, the finding is `snapshot-uncertain`.

**Found later.** Seed 70023 had a fourth cause: a hard link that a journal had added and removed again still counted for all
later snapshots of its directory. The first guess, a realm's past parents, was wrong. Only the link's snapshot dentry counts now.

**Cost.** None.

**Tests.** `SnapshotFindingTest`, `UnstoredDirfragTest`, `SnapshotVisibilityTest`.
