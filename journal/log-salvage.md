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
