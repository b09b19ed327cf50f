# A flipped bit in a journal pointer discards the journal

**Found by** a tester, a model, with random bit flips in the system objects of two ranks. A journaled `chmod 600` reverted, and
new files went to `lost+found/no-backtrace`, although every journal object was intact.

**Cause.** The flip turns the inode 0x200 into 0x300, which is a valid pointer. If the named journal has no object, `LogReader`
falls back only to the backup inode, which is the same absent journal.

**Fix.** `locate_journal` falls back to the other of the rank's two inodes, unless the pointer has `back`. The mount's search for
logged deletions had no fallback at all, and now uses the same function.

**Tests.** `test_damaged_journal_pointer.py`, and `DefaultJournalIsReadOnlyIfThePointerNamesAnAbsentBackupJournal`.
