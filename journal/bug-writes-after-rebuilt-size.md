# A truncated sparse file with a rebuilt size can lose later writes (open)

**Found by** a tester, a model, reading the fix in `bug-erasure-coded-overwrite.md`.

**Cause.** That fix gives a file the highest `truncate_seq` of its objects, and raises it only for a whiteout of object 0. A whiteout
of a later object can hide a higher one, so the OSD discards writes to it: that is a regression. And if the highest one is that of
an emptied object, the last object with data is still behind, so an erasure-coded pool still zeroes its last stripe.

**Not fixed, and not yet tried.**

**Test.** `test_writes_after_rebuilt_size.py`, expected to fail.
