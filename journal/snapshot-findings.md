# False and missing findings about snapshots

An operator who reads `snapshot-uncertain` takes a new backup baseline, so a false finding is expensive too.

## Intact snapshots were reported as incomplete or lost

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

## An undamaged crash made every snapshot uncertain

**Found by** a model, on a generated site: all four daily snapshots. One file that is open for writing suffices.

**Cause.** Its backtrace raises the mtime of object 0, so the file gets `mtime-uncertain`, and that was passed on to its snapshots.

**Fix.** With complete journals it is not. A client sends a snapshot's size and mtime to the MDS when the snapshot is taken, and file recovery keeps the recorded
ones, as the plan does. After a journal loss that record may be lost, so the finding stays.

**Test.** `test_snapshot_of_unwritten_file.py`. Its first version passed without the fix, since the MDS had already recorded that the file was closed. It now keeps it open.

## An undamaged crash makes the snapshot of a new sparse file uncertain

**Found by** a model, in the findings of undamaged crashes.

**Cause.** The file has a size and no object 0, and the journal has its first backtrace write pending. It gets `data-uncertain`, which
`report_losses` passes on to each of its snapshots.

**Why it stays.** These histories leave the same inode and no object:

1. A client extends a new file with `truncate`.
2. It writes the file, and the object is lost.

Without the finding, the second file would silently read as zeros. The tree is that of replay in both.

**Test.** `test_snapshot_of_unwritten_file.py` runs both, and asserts the same contents and findings.

## A crash in the middle of a split gives a false `snapshot-entries-lost`

**Found by** `test_snapshots_on_three_ranks[2]`, once, on Ceph 18. A model analysed the crash image.

**How it shows.** Without damage, a directory gets `snapshot-entries-lost` and its snapshot `snapshot-incomplete`. The trees equal those of a replay.

**Cause.** The MDS had stored one leaf of a split, and not yet the other. `has_lost_entries` took the absent leaf for a lost one, although the
split dirfrag still existed, and the plan moves its entries to that leaf.

**Wrong guess.** That one of the recent changes to the fnode rules had caused it. A build without them fails on the same image.

**Fix.** With complete journals, an absent leaf has lost nothing if a journal has its fnode, and a stored dirfrag that contains it has all of its entries.

**Tests.** The crash image failed before, and passes now. `UnfinishedSplitTest` has that state, and the leftover of an earlier split.

## A restored dirfrag from before a split hides `snapshot-entries-lost`

**Found by** a tester, a model, who tested the fix above, which introduced it.

**How it showed.** A dirfrag is split after a backup, and gets hard links, a snapshot and journaled updates. One leaf is lost, and `rados
import --no-overwrite` restores the split dirfrag. The snapshot lacks 6 of 80 entries, without `snapshot-entries-lost`. `entries-missing`
and `snapshot-incomplete` are still reported.

**Cause.** `is_in_unfinished_split` accepted any journaled fnode of the leaf, not only that of a split,
and any stored ancestor that matches its own outdated fnode.

**Fix.** The leaves are frozen until all are stored, so their journaled fnodes must still be those of the split: their counts add up to the split dirfrag's,
and their mtimes are 0.

**Rejected.** Accepting the missing finding: the snapshot was named only because the lost entries were hard links. A flag for the split's own event
would not show that the restored dirfrag is as new as the split.

**Tests.** `test_snapshot_entries_of_restored_dirfrag.py`, which also gives a real split's journal the state of an unfinished one, and `UnfinishedSplitTest`.

## The clones of a snapshot that no directory has were never freed

**Found.** By a model, for a lost snapshot. Seed 70003 of the feature workload later showed a second way to get there: a
`snapshot-lost` finding although no name had been destroyed. That snapshot's `rmdir` had reached its realm on rank 1, and
the table's events were lost with rank 0's journal.

**Cause.** Only the table's own events made the OSDs trim an id. And the scan kept only the newest journaled copy of a
realm, so it took the id for an unknown snapshot's.

**Fix.** If the table is incomplete, a snapshot counts as removed if the table or any copy of a realm lists it, and the
newest copy lacks it at a higher sequence. The repaired table has the OSDs trim it, and it has no finding.

**A limit, and no loss.** The clones of a snapshot that is really lost stay, as its finding says. Trimming them would destroy the only
copy of that data, which can still be read from RADOS by its id. Restoring the id as a snapshot of an empty directory in
lost+found would let the operator free them with `rmdir`, but was not tried. The operator can free them through librados, as
`docs/snapshots.md` describes and `test_lost_snapshot_clones.py` does. The monitors refuse that with EOPNOTSUPP until the pool
has had a snapshot removed, so the procedure removes a temporary one first.

**Cost.** One small record for each snapshot of a realm, whenever a journal changes that realm.

**Tests.** `SnapshotRemovalTest`.
