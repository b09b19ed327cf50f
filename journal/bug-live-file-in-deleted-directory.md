# A live file was put below lost+found/deleted, with no finding (TREE-9)

**Found.** By a tester, a model: `mv job/result ..; rm -r job`, a purge backlog and a lost journal. An operator who empties
`deleted` destroys the only copy.

**Cause.** The primary dentries of a deleted directory stayed in it, although it was empty when it was removed.

**Fix.** If a journal is incomplete, each such entry that has objects and no record of its deletion goes to
`lost+found/unlinked`, and counts as inaccessible.

**Cost.** Deleted files whose purge had not been queued are there too.

**Tests.** `EntryWithObjectsMayHaveBeenMovedOutInALostJournal`, `EntryStaysInItIfNoJournalIsLost`, and
`test_live_file_in_deleted_directory.py`.
