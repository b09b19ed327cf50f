# A journal in inode 0x300 was ignored (H11)

**Found.** By a model that repeated field incidents. All updates in the journal were lost.

**Cause.** An MDS that finds no journal pointer writes one that names inode 0x200, wherever the journal is. Every readable
pointer was trusted.

**Fix.** Inode 0x300 is read if 0x200 has no object, unless the pointer shows a rewrite in progress.

**Cost.** None.

**Tests.** `BackupJournalIsReadOnlyIfThePointerNamesAnAbsentJournal`, and the case
`journal_in_the_backup_inode_with_a_recreated_pointer`.
