# A later event hides that a snapshot dentry is lost

**Found by** a tester, a model, who destroyed the journal entries of the first operation of short histories under a snapshot.

**How it showed.** Snapshot, flush, `setxattr`, and then an unlink, a rename, or a second snapshot and a write. Only the entries of
`setxattr` are lost. The first snapshot then lacks the file, although its dentry was stored and intact. No finding names the snapshot.

**Cause.** The first change made the snapshot dentry, so the later event has none for that snapshot. `list_recorded_removals` assumes that
a journaled removal has it, as for a [reused name](bug-snapshot-of-reused-name.md). `find_first_uncopied` assumes that a surviving
snapshot dentry proves the copies for all lower ids.

**Fix.** `restore_lost_copies` checks each snapshot of a removed stored dentry for a surviving copy, up to the bound that the fix for a reused name
has added.

**Test.** `test_snapshots_lost_copy.py`.
