# A live file with a snapshot's backtrace is reported as deleted

**Found by** a tester, a model, who tested [a fix](bug-live-directory-in-deleted-directory.md). The bug is older than that fix.

**How it shows.** A file gets its name by a rename, a snapshot is taken, the file is moved from `staging` to `results`, and the MDS fails over.
The snapshot is removed, and the journal has `rm -r staging`. After the loss of the dirfrag of `results`, the only copy is below
`lost+found/deleted`, with no finding of its own. An operator who empties that directory destroys it.

**Cause.** `check_absence` (`src/merge/names.cc`) allows for a lost dirfrag only if a descendant's backtrace makes the claim. It assumes that a move
without an event has updated the inode's own backtrace. After replay, the MDS [writes the former name](ambiguous-backtraces.md#the-backtrace-of-a-snapshots-inode-outlives-its-dentry) there.

**Fix.** The condition includes the inode's own backtrace, so the file goes to `lost+found/unlinked`.

**Cost.** A leaked file of a deleted directory goes there too, if a live directory is incomplete.

**Test.** `test_live_file_with_snapshot_backtrace.py`. Its `failover` case failed before.
