# Entries that a stock journal reset had discarded were replayed after the loss of the header

**Found by** a tester, a model. After a reset and later service, a second incident destroyed the header and the live objects. A
`chmod 600` became 666, a rename was reverted, and a new file lost its name.

**Cause.** `cephfs-journal-tool journal reset` leaves the old objects, and no MDS trims them. Only the header and the reset event
exclude them. Versions have continued from the stored ones, so the discarded entries had the higher ones.

**Fix.** Within one history, a later change has a higher version. So contiguous entries of a journal without a header are discarded,
with all before them, if an MDS has stored a later change at a lower version: in an fnode, or in the inode at a journaled name.
Later means after their last stamp and after the journaled rctime, which does not decrease with a client's clock.

**Failed attempt.** The first version recognized a reset by a short object that has a successor. It missed deleted live objects, and
every journal that had been trimmed since the reset.

**Rejected.** Taking any stale dentry below a later fnode as proof: the MDS [can store that](bug-fnode-ahead-of-entries.md), and a
false proof would discard a whole journal. For the same reason an object that a repair tool or the mount wrote last proves nothing.

**Limit.** The entries still apply if every dirfrag that they changed is either unchanged since, or has passed their versions with no
later inode at a journaled name below them.

**Cost.** A journal without a header is read two more times, and each dirfrag's header once per 1,024 journaled names.

**Tests.** `DivergedJournalTest`, and `test_journal_leftovers_of_reset.py`.
