# A replacing job reads a bad copy after Ceph has forgotten the scrub error

**Found by** the test suite, once, on Ceph 18 under load. A job had refused [an inconsistent PG](bug-inconsistent-pg.md). After a restart
of the primary, `recover --restart` succeeded without an owner and a hard link that both replicas had.

**Cause.** While the primary is down, a replica takes over and reports no error. The test had usually restarted the primary before that
happened. If it waits, the error is gone in 4 of 4 runs, on Ceph 16 and 18. The first job's record of the refusal binds only that job.

**Fix.** The replicas share a PG's history, and only a scrub without errors raises its `last_clean_scrub_stamp`. A PG whose last scrub
is newer than that stamp is refused. That also covers an error that no job has seen.

A later shallow scrub compares no omap keys and raises the stamp, and the stamps need ceph-mgr. So a job also stores the PGs that it
has refused. No successor starts until ceph-mgr reports that the last scrub of each was deep and clean.

The preflight stores its refusal in the latest job too.

**Still open.** An error that no job has stored, also one that the preflight has refused before the first job. Two histories were run on
Ceph 16: a deep scrub, a restart of the primary and a shallow scrub, once with a bad copy and once without. The outputs of `pg query` differed
only in times, epochs, versions and write statistics, and every error count was 0. Only the cluster log had the error, and the monitors
returned just its last 50 lines. Requiring a last scrub that is deep would refuse most PGs of a healthy cluster.

**Rejected.** Taking empty scrub results on the primary for a repair: any change of the primary empties them.

**Wrong guess.** That the runbook's repair could be followed by a job at once. ceph-mgr had the old stamps for some seconds, so the
procedure now waits for it.

**Cost.** One `pg ls` for each pool in the preflight and before the first write, about 2.4 kB per PG. A PG whose bad OSD was replaced
needs a scrub before a job starts. After a stored refusal, a new job needs ceph-mgr, or `cleanup` of the refused job.

A ceph-mgr that has just died adds one monitor timeout to each query.

**Tests.** `test_scrub_error_is_not_forgotten_after_a_restart_of_the_primary` has the original history again, with the repair.
`test_forgotten_scrub_error.py` and `inconsistent_pg_test.cc` have the others. The expected failure is marked as a race, because Ceph does
not always forget the error: under load, the same steps were refused without any fix in one of two runs on Ceph 18.

**Reverted once.** With the inherited refusal, no seed of `SimulationTest.CatchesUnguardedPublication` caught the injected defect, because
few random schedules reach that race. That test now applies every write again after the MDS has started.
