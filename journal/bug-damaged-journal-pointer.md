# A flipped bit in a journal pointer discards the journal (open)

**Found by** a tester, a model, with random bit flips in the system objects of two ranks. A journaled `chmod 600` reverted, and
new files went to `lost+found/no-backtrace`, although every journal object was intact.

**Cause.** The flip turns the inode 0x200 into 0x300, which is a valid pointer. If the named journal has no object, `LogReader`
falls back only to the backup inode, which is the same absent journal.

**Fix.** None yet.

**Tests.** `test_damaged_journal_pointer.py`. Its `other_journal` case is expected to fail.
