# Which entries of a damaged journal are live

Each entry repeats its own offset, so the parser can resynchronize anywhere. The difficulty is that valid entries
need not be live.

**Finding the objects.** Without a header the first object index is unknown. Probing cannot find it, and a listing per
rank would read the metadata pool several times. So logs are read in a stage after the pool scan, from the names that
it listed. That stage took 0.02 s for 1,676 entries.

**The start.** With a header it is `expire_pos`. Without one, a first pass takes the later of the last ResetJournal
event and the highest `expire_pos` in a subtree map. Both are lower bounds, so no live entry is dropped.

**The end.** `write_pos` is saved lazily, so later entries count. But a forced reset restarts the stream at a low
offset and can leave old objects above it. Past `write_pos`, an entry that follows two absent objects is a
leftover if its timestamp is older than the previous entry's, or if nothing or only a reset precedes the gap. Leftovers
are reported as a lost range. Stopping at the first gap, as the MDS does, would lose everything after one missing
object. Object mtimes were rejected because damage changes them.

The first version took any gap into a later object as a possible end. `cephfs-journal-tool` writes its reset event
with timestamp 0, so damage to the object that held the reset left nothing to compare with, and every later entry was
dropped. The missing fact was in Ceph's `Journaler`: it deletes the objects ahead of its write position (5 by
default, at least 2) before it writes. So leftovers always follow absent objects, and a garbled, truncated or single
missing object is damage inside the live stream. The case `leftovers_of_a_forced_journal_reset` asserts that gap on the
real tool. What remains ambiguous is two or more whole objects missing directly after a reset. There the
[header's mtime decides](bug-discarded-journal-entries.md), because a discarded journal's versions would beat every change made since.

**Peer updates.** A prepared update counts if its own journal commits it, and not if it rolls it back. Otherwise the
leader's journal decides: the update counts if the leader committed the request, or if either journal has lost bytes
that could hold the outcome. A torn tail is no such loss. Only offsets stay in memory; a second pass reads the
accepted entries.

**Plausibility.** Entries have no checksum. An event with an impossible inode number, type, layout or version is
dropped whole and reported as a lost range.

## Another rank's journal

**Found by** a tester, a model. `cephfs-journal-tool journal import` accepts the export of rank 0 for rank 1. The result is a valid journal, so
it counted as complete, and rank 1's updates were gone with no finding.

**Fix.** Each log segment starts with a subtree map, and a rank never exports its mdsdir. The entries from a map with another rank's mdsdir up
to the next own map count as lost. The test is part of `LogReader::read_events`, so it costs no further pass and holds for every reader.

**Rejected.** Requiring the own mdsdir: by reading, the first map of a new rank is empty. Using the entries as those of their rank: the export
may be old, or of another filesystem, and the operator still has it.

**Limit.** Another filesystem's journal of the same rank is not recognized.

**Tests.** `test_imported_journal.py` and `ForeignJournalTest`.

## A torn entry

**Found by** a model, on undamaged crashes.

**How it shows.** The journal ends with a full object whose last entry is incomplete. The finding has the severity `lost`, and the job stops for
the client check.

**Undecidable.** The MDS saves `write_pos` lazily, so these histories leave the same header and objects:

1. The MDS crashes after it has written one object, and before it has written the next.
2. It writes both, and acknowledges the requests and sessions in the second. That object is then lost.

Without a finding, the second would lose acknowledged changes silently. So it gets `journal-torn`, with the severity `review`, if that entry is the
only loss and no later object exists. A gap before a later object stays `journal-damaged`, although by reading a crash can leave one too.

**The rules take such a journal for complete,** as the MDS does. Counting it as incomplete was rejected by reading: an undamaged crash would then
differ from replay, since leaked files would regain their names and undecided peer updates would apply, and tenants' backtraces would be trusted. In
the second history, a file that the complete rules misjudge is in lost+found.

**Tests.** `JournalTailTest`, and `test_journal_tail.py`, which builds the first state by the second history.

## A reverted object

**Found by** a reviewer, a model. `mark_unfound_lost revert` returns the journal's last object to an earlier version, which ends with a whole
entry. Only the client check named that loss, and its detection was deleted with [the rules for when to ask](client-check.md).

**Fix.** `LogReader` reads that object's versions: a revert leaves the user version below that of the PG log. The rest of the object then counts
as lost, which is an upper bound. It costs one operation each time that a log is opened.

**Limit.** `undo` rewrites the object, and a revert to the version of a deep scrub looks like that scrub. Both leave a lost update.

**Test.** `test_reverted_journal.py[first-job]`.

## Updates that a reset has discarded

**Found by** a tester, a model, and by reading the fix in `bug-leftovers-of-journal-reset.md`.

**How it shows.** After `cephfs-journal-tool journal reset`, a `chmod 600` is lost with no `journal-damaged`. If an MDS then runs, and a
second incident deletes the header and the live objects, a discarded `chmod 666` applies again.

**Cause.** A reset journal has no lost range. Without its header and its reset event, the leftovers are ordinary entries.

**Fix for the report.** A reset leaves the old objects in place. If a journal starts with a reset, the scan reads them, and reports the range of the
updates whose fnode version exceeds the stored one. A reset after `event recover_dentries`, or of a flushed journal, therefore gets no finding.
Neither does one whose event is trimmed, or after which an MDS has raised the versions.

**Cost.** One more pass over such a journal, and one read for each dirfrag that its old entries change.

**Undecidable: the return.** These histories leave the same entries and the same dirfrag:

1. A `chmod` is journaled, a reset discards it, and the journal then loses its header and its newer objects.
2. A `chmod` is journaled, the MDS crashes, and the journal loses its header.

| Option | History 1 | History 2 |
|---|---|---|
| Keep the stored owner and mode | Right | An acknowledged `chmod 600` is undone although its record survives, and a former owner gets the file back |
| Apply it, and report both values | The file gets a mode that the reset had discarded, such as 0666 | Right |
| Intersect the modes, and make each inode with two owners or groups root's alone | Safe | One `chown` of a public directory locks everybody out of its subtree |
| **Keep each permission that both copies grant** | Safe | A narrower mode is right. A wider one, or a new owner or group, needs its command again |

We first applied the journal's value, since an authorized client had requested it and the first history is rare. A reviewer, a model, objected that
access is then wider than in the tree that was last served. A `chmod` undoes a restriction, and nothing undoes a disclosure.

An owner or a group that differs becomes root's, without its setuid or setgid bit. With two groups, the group and the other users keep the bits that both
have. If the ACL differs, or has another group to apply to, they keep none. The sticky bit restricts, so either copy sets it. The snapshots that
read the head attributes get the same values.

A lost header alone restricts nothing else: not a written or renamed file, and not an inode that only the journal has, whatever its owner. The defaults
of `cephfs-data-scan` count as no stored copy. An `old_inode` in such a journal keeps its mode.

**Cost.** One read of the stored dentry for each inode that a journal without a header updates; not measured.

**Tests.** `test_erased_journal_entries.py`, whose `control` is the result once the old objects are deleted, and `DivergedJournalTest`.
