# A PG split and a resumed scan hide a lost data PG (ENG-3)

**Found by** a tester, a model. With one of 8 data PGs empty, a split during the scan and a killed command, up to all 23 files that
had lost objects got no finding.

**Cause.** The resumed driver applied the current PGs to counters that the scan had made for the earlier ones.

**Fix.** Each scan task carries its pool's PG count, and reports it with its counters.

**Cost.** None. A change of `pg_num` before the scan is another bug.

**Test.** `test_pg_count_change.py`.
