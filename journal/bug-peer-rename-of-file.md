# A file that moved to another rank went to lost+found (TREE-11)

**Found.** By a tester, a model. The leader's journal was lost, and the source rank's journal named the destination.

**Cause.** A peer's rename was used only if the peer had journaled the new dentry, which it does only for directories.

**Fix.** The destination comes from the rollback record. A hard link is restored there only if `nlink` counts a name that is
missing, since its later rename or unlink leaves no record at that name.

**Failed attempt.** The first version gave such a link the lowest `first`, so it appeared in earlier snapshots. The feature
workload found that. It now starts where the source dentry ended (`PlacedHardLinkIsNotInEarlierSnapshots`).

**Cost.** None.

**Tests.** `SourceRankPlacesAFile`, `SourceRankPlacesAHardLink`, `HardLinkThatMovedOnIsNotPlacedTwice`, and
`test_peer_rename_of_file.py`.
