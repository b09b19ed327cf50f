# An unfound object is deleted while the scan waits (open)

**Found by** a tester, a model. A file that lost a later object to `mark_unfound_lost delete` got no finding if the scan was waiting
for that PG, and got one if the command came before `plan`.

**Cause.** A listing includes unfound objects, and the scan takes a later object from the listing without reading it. The deletion
changes neither the PG's version nor its primary, so no comparison follows.

**Not fixed, and not yet tried.** Listing the page again when a listed object reads as absent would pass the test, but would miss the
later objects of pages that are already committed. A fix must list the whole PG again.

**Test.** `test_unfound_during_scan.py`, expected to fail.
