# A replacing job reads a bad copy after Ceph has forgotten the scrub error (open)

**Found by** the test suite, once, on Ceph 18 under load. A job had refused [an inconsistent PG](bug-inconsistent-pg.md). After a restart
of the primary, `recover --restart` succeeded without an owner and a hard link that both replicas had.

**Cause.** While the primary is down, a replica takes over and reports no error. The test had usually restarted the primary before that
happened. If it waits, the error is gone in 4 of 4 runs, on Ceph 16 and 18. The first job's record of the refusal binds only that job.

**Not fixed.** The successor cannot keep the refusal, because it cannot tell a repair from a forgotten error. Considered, by reading:

| Evidence of a repair | Problem |
|---|---|
| Empty scrub results on the primary | The runbook's last step changes the primary, which discards them. A shallow scrub gives them too |
| A newer `last_deep_scrub_stamp` | Untried. It needs ceph-mgr and a further capability |

**Test.** `test_scrub_error_is_not_forgotten_after_a_restart_of_the_primary`. The test of the monitors as the only source now restarts
a replica, which also discards the primary's results.
