# A late report to ceph-mgr hid a `rados cp`

**Found** by reading, by a model. `test_write_by_rados_cp_is_noticed_while_the_reports_of_the_osds_are_late` first showed it.

**Symptom.** The operator's key may not query the OSDs, so the [counters](bug-unversioned-pg-changes.md) come from ceph-mgr. A later request waited for one period and 3 s, and then believed them.
With the OSDs' messages to ceph-mgr delayed, `publish` missed an object that `rados cp` had just restored, and the file stayed lost.

**Fix.** The request begins a new OSD map epoch, with a blocklist entry of 1 s that matches no client, and then probes each PG as before. The probe's log entry makes the primary publish its statistics, with that epoch.
Counters with an earlier `reported_epoch` are polled for 15 s beyond the period. Then they count as uncertain, and their PG is compared.

| Rejected | Reason |
|---|---|
| Wait until each OSD's sequence number of reports has risen by two | Those reports can come from a backlog. The current number needs `ceph tell` |
| The stamp `last_fresh` | It is from the OSD's clock |
| The PG's `version` | Earlier probes raise it too, and librados does not return the version of a probe's log entry |

The first fix covered only sealed jobs. A tester, a model, interrupted a job before its seal, and `recover` missed the object in 2 of 5 runs without any delay. Any request that has not begun the scan now waits too.

**Open.** An uninterrupted job misses a `rados cp` in the last seconds before its seal. The same proof would close that, but adds 7 s to every recovery, for a write that the operator makes beside a running command. A later request notices it.

**Cost.** With such a key, each request after the first has one blocklist command and one more `pg ls` for each pool, and waits for 7 s instead of 10 s if no report is late. A first `recover` has none of that.

**Tests.** That one, `test_rados_copy_before_seal.py`, and `test_unchanged_pgs_are_not_compared_with_the_operator_key`, which shows that timely reports pass.
