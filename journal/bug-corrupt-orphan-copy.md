# A corrupt copy replaces an intact orphan

**Found by** a tester, a model, as a regression of [the orphans' check](bug-publish-with-damaged-orphan.md). The mount deleted a
file, and `nlink` in the copy of its orphan changed from 0 to 1. The job became stale, and the next one put the file in lost+found.

**Cause.** `has_lost_links` (`src/mount/orphan_copy.cc`) takes the higher link count for the intact one. Without a checksum, it
cannot tell which value is corrupt.

For the same reason, an orphan with a plausible but corrupt mode, owner or size was used as it was.

**Fix.** Each orphan ends with a checksum. The mount gives EIO for one that fails it, the job becomes stale, and the valid one of
the two values is used. A dentry's decoder ignores trailing bytes, so the format version stays. Orphans that were written without a
checksum keep the rule of the higher link count, which loses no data.

**Tests.** `test_corrupt_orphan_copy.py`, and the case `plausible-mode` of `test_corrupt_orphan.py`. Both fail without the fix.
