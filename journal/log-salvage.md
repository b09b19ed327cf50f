# Which entries of a damaged journal are live

Each entry repeats its own offset, so the parser can resynchronize anywhere. The difficulty is that valid entries
need not be live.

**Finding the objects.** Without a header the first object index is unknown. Probing cannot find it, and a listing per
rank would read the metadata pool several times. The first version read the logs after the pool scan, from the names that
it listed. They are now read during the scan, and the listing only confirms them: see [stage-pipeline.md](stage-pipeline.md).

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
real tool. What remains ambiguous is two or more whole objects missing directly after a reset. There the entries are
dropped and reported, because a discarded journal's versions would beat every change made since.

**Peer updates.** A prepared update counts if its own journal commits it, and not if it rolls it back. Otherwise the
leader's journal decides: the update counts if the leader committed the request, or if either journal has lost bytes
that could hold the outcome. A torn tail is no such loss. Only offsets stay in memory; a second pass reads the
accepted entries.

**Torn or overwritten.** Rules that infer a deletion or a loss need complete journals, so bytes after the last valid
entry must be classified. The first test used object sizes only: a tail in a full object was taken for torn, and
trailing zeros for padding. Both were wrong, because an overwrite keeps an object's size. `journal_tail_test.cc` has 18
overwritten tails, of which 14 counted as complete. Ceph pads nothing: `Journaler` zeroes ahead of its write position, but
the OSD turns a zero operation that reaches an object's end into a truncation. Each write ends with an entry or an object. So a
tail is torn only if its object ends with the last entry, or if it has a valid sentinel and length, and fills every object
up to an absent one within that length. No evidence distinguishes a crash from the deletion of the last objects past
`write_pos`, or from a truncation exactly between two entries there; those journals count as complete.

**Plausibility.** Entries have no checksum. An event with an impossible inode number, type, layout or version is
dropped whole and reported as a lost range. A layout of zeros at first counted as impossible too, although an MDS keeps such a record.

**The pointer.** An MDS that finds no pointer writes one that names inode 0x200, even if the journal is in 0x300. Trusting every
readable pointer therefore lost that journal. It is now read if 0x200 has no object, unless the pointer shows a rewrite in progress.
