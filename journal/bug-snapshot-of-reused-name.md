# A reused name takes its former entry out of the snapshots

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
