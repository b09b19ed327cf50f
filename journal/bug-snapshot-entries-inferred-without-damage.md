# Snapshot entries were inferred without any damage (G5)

**Found.** By a model, with the feature workload: inferred entries with a wrong size or mtime, and false losses, after a
crash that damaged nothing.

**Cause.** The rule that copies an obsolete stored dentry for its snapshots ran unless one of two checks had found the
removal's event. The rule that takes a size from the clones ran for an open file that had lost its name.

**Fix.** With complete journals, a copy needs a second stored primary dentry, and a path to the directory in that
snapshot. An open file keeps its recorded size in snapshots, as in the MDS's file recovery.

**Rejected.** No inference at all if the journals are complete. A dirfrag that has lost its last update, with trimmed
journals, has a dentry that still serves snapshots. Removing it without a copy would drop the entry, unreported.

**Cost.** None.

**Tests.** `SnapshotViewTest.CopyOf*`, `CopyThatTheMdsOmitted*`, and `OutdatedDirfragKeepsAnEntry*` for the rejected rule.
