# A reused name takes its former entry out of the snapshots (open)

**Found by** a tester, a model, in feature seed 1212033 and then in short histories of renames under a snapshot.

**How it showed.** Snapshot, flush, `mv current previous; mv staging current`. The first rename's event is lost, and the second
survives behind the damaged range or in a peer's journal. The snapshot then lacks `current` with its subtree, although its dentry
was stored and intact. With one rank, no finding names the snapshot.

**Cause.** `emit_journaled_removals` and `list_recorded_removals` take any later journaled claim to a name for the event that removed
its stored dentry, and so for one that has the snapshot dentry. `preserve_removed_dentries` then makes no copy.

**Fix.** None yet.

**Test.** `test_snapshots_reused_name.py`. Its `current` cases are expected to fail.
