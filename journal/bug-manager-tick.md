# A write just before `publish` was missed with the operator's key

**Found** by CI: `test_pg_survey.py::test_write_that_raises_no_version_is_noticed[operator_key]` failed once on Ceph 18, under load. `publish` exited with 0 after a `rados cp`, and the copied object got no name.

**Cause.** That key may not query an OSD, so the [counters](bug-unversioned-pg-changes.md) come from ceph-mgr. The job waited for `mgr_stats_period` and 1 s. But ceph-mgr shows a report only after its next tick, which is up to
2 s later by default. The first guess was a late OSD alone. With a tick of 20 s, a test failed at its first run.

**Fix.** The wait adds `mgr_tick_period`, and its margin is 3 s.

**What remains.** It is still a wait, not a proof, so a daemon that is more than 3 s late hides such a write. A proof would wait until each OSD's report sequence has advanced twice. That was not built.

**Cost.** With such a key, each later request waits 10 s instead of 6.

**Test.** `test_write_is_noticed_although_the_manager_shows_it_only_at_its_next_tick`, which fails without the fix.
