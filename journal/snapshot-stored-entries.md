# No snapshot loses a stored dentry

## Problem

A stored head dentry serves every snapshot from its `first` on, so a plan that removes it can empty a snapshot. Two fixes, which follow below, had each added a path
that copies it. A stress test by a model then lost 15 of a snapshot's 18 entries with no finding: a pinned directory was renamed, and only a witness's journal survived.

**Cause.** The witness journals its replica, whose realm lacks the former parent's snapshots. `may_exist_in` believed that realm, and one function added both
the copy and its finding, so refusing the copy also dropped the finding. Reading for the kind found two more silent paths: a hard link that was removed and created
again after a snapshot, and a stored dentry that lost its name to another stored one.

## Options

| Option | Verdict |
|---|---|
| Copy whatever the realm says | A directory that was moved to a private one, snapshotted and renamed again would return to the public snapshot, although the authority's own realm excludes that. |
| Only report | The stress test's subtree would stay lost, although all of it is stored. |
| One rule for every removed dentry (chosen) | `find_successor_first` finds the first snapshot for which a surviving record replaces the dentry. `preserve_dentry` copies it for each earlier one, or reports that snapshot. A replica's realm excludes nothing. |

It replaces two functions and the assumption that a surviving copy proves all earlier ones. The same rule covers the dentries that only a journal has, but reports
none of those that it does not copy: a journal keeps an inode that another rank has purged.

**Found later,** both in feature seed 7057. Of two stale stored dentries, the first by name won, not the newer one; now each ends at the next one's `first`. And a
snapshot silently lacked a name that only a peer's rename recorded, which the inode had left again; that name is now reported.

**Wrong guess.** That the `rmdir` of a pinned directory has the same fault. Its test passed before the change too.

**Cost.** After a journal loss, a snapshot that a purge item or a realm excludes is now `snapshot-uncertain`, although that record is probably right.

**Tests.** `test_snapshot_of_moved_subtree_root.py`, `RemovedDentryTest`.

## An outdated journaled dentry served no snapshot

**Found by** a model, in feature seed 1 on Ceph 16. Two files were created, snapshotted and renamed across ranks. The source rank's journal, with the
snapshot dentries, was lost. The snapshot lacked both files, although the dentry of each creation survived, and one had no finding at all.

**Verdict.** Ours: the dentry `[16,head]`, and the `first` and `old_inode` of the rename's event, decide snapshot 19.

**Cause.** Only the newest journaled primary dentry counted as surviving. The others were claims without a `first`, which were used only in a directory
with lost entries, and a dirfrag that was never stored has none. The scan also merged the dentries of one name that differed in `first`.

| Option | Verdict |
|---|---|
| Use the claims in every directory after a journal loss | Without `first`, the newest former name would take the snapshots of all earlier ones. |
| Copy the outdated dentry's own attributes | A creation has size 0, and every journaled copy would stay in memory. |
| Keep the `first` of each journaled name (chosen) | Each ends at the inode's next dentry, or at its journaled removal. An intact dirfrag that was stored later proves that no copy is lost. |

The copy is remote if an `old_inode` or a hard link has the snapshot's attributes, as the MDS's own is. Otherwise it is root's alone.

**Found next,** in another crash of the same seed. A peer's dentry `[18,head]` at a rename's destination tied in version with the stored source, which gave
the attributes. Its `first` was ignored too, so snapshot 19 had a directory under its old name. That `first` now dates the rename.

**Cost.** One journal record for each `first` of a name, instead of one for the name. Not measured.

**Tests.** `OutdatedDentryTest`, `OutdatedJournalDentryTest`, and both crash images by hand.

## A reused name takes its former entry out of the snapshots

**Found by** a tester, a model, in feature seed 1212033 and then in short histories of renames under a snapshot.

**How it showed.** Snapshot, flush, `mv current previous; mv staging current`. The first rename's event is lost, and the second
survives behind the damaged range or in a peer's journal. The snapshot then lacks `current` with its subtree, although its dentry
was stored and intact. With one rank, no finding names the snapshot.

**Cause.** `emit_journaled_removals` and `list_recorded_removals` take any later journaled claim to a name for the event that removed
its stored dentry, and so for one that has the snapshot dentry. `preserve_removed_dentries` then makes no copy.

**Fix.** A journaled dentry shows only that the name had changed before its `first`. After a journal loss, each snapshot from the stored dentry's
`first` up to that one gets a copy, unless one survives. A peer's rename may journal no dentry at its destination, and then sets no bound.

**Rejected.** Ignoring journaled removals after any journal loss would add entries to the snapshots that follow the removal.

**Cost.** One field in each journal record of a name. An entry whose lost removal preceded such a snapshot appears in it, with
`snapshot-entry-inferred`.

**Test.** `test_snapshots_reused_name.py`.

## A later event hides that a snapshot dentry is lost

**Found by** a tester, a model, who destroyed the journal entries of the first operation of short histories under a snapshot.

**How it showed.** Snapshot, flush, `setxattr`, and then an unlink, a rename, or a second snapshot and a write. Only the entries of
`setxattr` are lost. The first snapshot then lacks the file, although its dentry was stored and intact. No finding names the snapshot.

**Cause.** The first change made the snapshot dentry, so the later event has none for that snapshot. `list_recorded_removals` assumes that
a journaled removal has it, as for a reused name. `find_first_uncopied` assumes that a surviving
snapshot dentry proves the copies for all lower ids.

**Fix.** `restore_lost_copies` checks each snapshot of a removed stored dentry for a surviving copy, up to the bound that the fix for a reused name
has added.

**Test.** `test_snapshots_lost_copy.py`.

## Snapshot entries were inferred without any damage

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
