# A snapshot vanished with no finding (G6)

**Found.** By a model, with the feature workload.

**Cause.** Only a clean copy in a journal was left of an empty directory with a snapshot. Such a directory existed only
if a descendant needed it, and its snapshots were dropped with it.

**Fix.** The MDS refuses to remove a directory that has a snapshot, so a snapshot that the table lists, or that is newer
than an incomplete table, proves that its directory exists.

**Cost.** None.

**Tests.** `ReplicaSnapshotTest.DirectoryWithASnapshotExistsWithoutDescendants`, and
`SnapshotThatTheTableLacksDoesNotRestoreItsDirectory` for the nearest history in which it must not return.
