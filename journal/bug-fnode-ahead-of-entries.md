# Without damage, synced entries of a busy directory vanished (TREE-6, G3)

**Found.** By a tester, a model: with default options, `recover` dropped 26 of 24,000 synced symlinks that replay kept, with
no finding. A file that had been renamed over a hard link lost its name. The random feature workload had shown the opposite
error: an unlinked hard link returned after a split.

**Cause.** A dirfrag that was stored at version V was taken to have every change up to V. But the MDS collects the dentries
under its lock and encodes the fnode later, and before a split it stores the fnode without removing unlinked keys. Replay
never asks: it applies the journal of the rank that has the dirfrag. No test trimmed the journal under load.

**Fix.** The fnode is still needed against the journal of a rank that has exported the dirfrag. So the scan records which
versions of each dirfrag a rank made in a row. If the stored version is within such a range, the fnode proves only what
precedes the range, and the journal's last event for a name decides. A range ends where the versions have a gap and the rank
has imported something, or lost entries, in between. A stored hard link gets the version before the range, or that of the
event that recreates it.

| Option | Result |
|---|---|
| Bound the fnode by the highest stored inode version | Does not decide the case after an export, where a later rank only unlinks |
| Follow subtrees through each journal, as replay does | Needs every directory's ancestry in memory, and renames move closed dirfrags with no export event |
| Cancel a stored hard link if the fnode counts fewer entries | An earlier fix of G3 alone. The ranges make it unnecessary |
| Ranges of versions | Chosen |

**Failed attempt.** The first version took a dirlump's dirty flag for the sign that its rank is the authority. All unit
tests passed, and the real MDS still lost entries: it sets that flag only on the highest dirlump of an event. The sign is
now a dirty dentry with a current version.

**Wrong guess.** The ranges were thought to cover the split as they were. The real MDS raises the version by one there, with no
event. Another rank's change takes two versions, so a range includes that one. The simulation of command sequences then
failed, since a repair or a mount's write also adds one; the fnode must therefore have the journaled mtime too.

**Also.** A journaled hard link below a purged directory is dropped, since the dirfrag that would refute it is gone
(`StaleLinkFinder`).

**Cost.** One small record per journaled dirfrag and 2 MiB of journal, and one per journaled hard link.

**Tests.** `CommittedVersionTest` for both errors, `JournaledHardLinkBelowItIsNotRestored`, and
`test_fnode_ahead_of_entries.py`.
`test_removed_names.py` has the split, and `test_trimming_workload.py` a random load.
