# A change of `pg_num` before the scan hides a lost data PG (open)

**Found by** a tester, a model. After a merge or a split, files that had lost later objects in an emptied PG got no finding.

**Cause.** Only whole current PGs are judged to be empty. After a merge the empty range is half a PG, and after a split each part has
too few expected objects to count as evidence.

**Not fixed, and not yet tried.** The empty range survives, so the scan could report gaps between positions instead of empty PGs.

**Test.** `test_merged_lost_pg.py`, expected to fail.
