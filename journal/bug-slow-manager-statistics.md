# A long `mgr_stats_period` made a healthy OSD count as damaged

**Found** by a tester, a model, with `test_count_with_slow_statistics.py`. With the operator's key and a period of 60 s, an object was removed just before `plan`.
The job was refused: "osd.2 listed 5 objects of PG 2.0, whose statistics count 6".

**Cause.** The count of listed objects polled ceph-mgr for 20 s, and then believed it. The wait before a later request assumed the default of 5 s too, so by reading it could miss a `pg repair` or `rados cp`.

**Fix.** Both waits add their margin to the period, which they get from ceph-mgr's `config show`. The monitors' `config get` would miss a value in its ceph.conf.

**Rejected:** proving that a report is newer than the scan. By reading, an OSD stamps a PG's statistics only when it publishes a change, so an old stamp proves nothing.

**Cost.** With such a key and period, each later request waits for one period. A key that may query the OSDs [waits for nothing](pg-survey.md).

**Test.** `test_count_with_slow_statistics.py`.
