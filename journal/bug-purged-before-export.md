# Without damage, a file or directory that was purged around an export returns empty in lost+found, and a file gets a false `data-missing` (open)

**Found by** a tester, a model.

**Cause.** By reading, the stale stored dentry is the only evidence once the purging rank has trimmed its journal. A replaced
dentry does not count as a deletion, and a purged directory still counts as existing. 0.2.0 has it too.

**Not fixed, and not yet tried.**

**Test.** `test_purged_before_export.py`, expected to fail.
