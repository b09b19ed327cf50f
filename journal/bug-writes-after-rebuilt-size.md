# A truncated sparse file with a rebuilt size could lose later writes

**Found by** a tester, a model, reading the fix in `bug-erasure-coded-overwrite.md`.

**Cause.** That fix gives a file the highest `truncate_seq` of its objects, and raises it only for a whiteout of object 0. A whiteout
of a later object can hide a higher one, so the OSD discards writes to it: that is a regression. And if the highest one is that of
an emptied object, the last object with data is still behind, so an erasure-coded pool still zeroes its last stripe.

The author had thought of both, and judged them too remote. The tester produced both within minutes.

**Fix.** Any whiteout raises the sequence when the size is set, since every object is read then. And if a later object has seen a truncation
that the last one with data has not, the file went on beyond that object, so the size is its end,
unless the file is striped. That rule [was later removed](bug-rebuilt-size-after-truncation.md).

**Failed attempt.** Raising only `truncate_size` [made files grow later](bug-append-after-rebuilt-size.md).

**Cost.** Such a file ends in zeros, which it had before the damage too.

**Tests.** `test_writes_after_rebuilt_size.py`. `TruncationKnownOnlyToTheObjectSetsTheSize` has the case that keeps the size.
