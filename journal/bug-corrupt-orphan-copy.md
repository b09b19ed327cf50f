# A corrupt copy replaces an intact orphan (open)

**Found by** a tester, a model, as a regression of [the orphans' check](bug-publish-with-damaged-orphan.md). The mount deleted a
file, and `nlink` in the copy of its orphan changed from 0 to 1. The job became stale, and the next one put the file in lost+found.

**Cause.** `has_lost_links` (`src/mount/orphan_copy.cc`) takes the higher link count for the intact one. Without a checksum, it
cannot tell which value is corrupt.

**Not fixed, and not yet tried.**

**Test.** `test_corrupt_orphan_copy.py`, which is expected to fail except for its control.
