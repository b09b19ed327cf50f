# A change of `pg_num` before the scan hid a lost data PG

**Found by** a tester, a model. After a merge or a split, files that had lost later objects in an emptied PG got no finding.

**Cause.** Only whole current PGs were judged to be empty. After a merge the empty range is half a PG, and after a split each part has
too few expected objects to count as evidence.

**Fix.** The empty range survives any `pg_num`. The scan records which thirty-seconds of each PG have no file object. Each aligned
range of them that could have been a PG is judged by the old probability rule, at its own length. Whole slices make the result
independent of how the listing was paged, and only a page that crosses a slice boundary needs its names hashed.

**Rejected.** Exact gaps between neighbouring objects: they need a hash of every name.

**Limit.** A merge by more than a factor of 32 hides a PG that held no object 0.

**Cost.** Up to 16 counters for each PG of a sparsely filled pool.

**Test.** `test_merged_lost_pg.py`.
