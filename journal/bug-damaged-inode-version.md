# A flipped bit in a stored version cancels an intact journal's `chmod` and rename, with no finding (open)

**Found by** a tester, a model.

**Cause.** A stored inode with a higher version wins against the journal, and nothing checks that version against its
dirfrag's.

**Not fixed, and not yet tried.**

**Test.** `test_damaged_inode_fields.py`, expected to fail.
