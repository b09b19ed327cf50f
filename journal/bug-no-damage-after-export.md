# "No damage" for a key that only an exporting rank's journal covers

**Found by** a tester, a model, with `test_verdict_after_export.py`. It is a case that [an earlier fix](bug-false-no-damage.md) missed.

**How it showed.** Rank 1 changed a directory, and rank 0 imported, stored and trimmed it. One key then got its former state. The verdict was "No damage", but replay lost a hard link, a `chmod` or a rename.

**Cause.** Any dirty record of a rank that is in counted as replayed. A rank drops the records of a subtree that it has exported.

**Fix.** A record does not count if the stored dirfrag has its version and no journal has kept that dirfrag since. The dirfrag must then have the change, so a plan that makes it repairs damage.

**Rejected.** Asking whether the record's rank is the last authority. That misses a subtree that was exported and has returned, and walks the ancestors of each name.
Comparing only the versions would deny the verdict to ordinary crashes, since [a stored fnode can be ahead of its entries](bug-fnode-ahead-of-entries.md).

**Cost.** With several ranks and complete journals, one small record for each such name. Nothing after a journal loss.

**Test.** `test_verdict_after_export.py`, whose control must keep the verdict.
