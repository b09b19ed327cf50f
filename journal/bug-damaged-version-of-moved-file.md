# A flipped bit in a former dentry's version reverts a move between ranks (open)

**Found by** a tester, a model. A file moved to another rank, which changed its mode and trimmed its journal. One bit of the
version in the source's stored dentry was flipped. The file returned to its former name and mode, as `duplicate-primary`. Stock
replay gives the right tree. A file that was removed after the move returned too.

**Cause.** `correct_damaged_version` compares the doubtful dentry only with the journaled copy. That is the source rank's, from
before the rename, and has the same `change_attr`. The later copy is the second stored dentry.

**Not fixed, and not yet tried.**

**Test.** `test_damaged_version_of_moved_file.py`, expected to fail.
