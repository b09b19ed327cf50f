# The ambiguous clients of a plan in another filesystem's default state pool are ignored

**Found by** a tester, a model, by reading the second fix in `bug-ambiguous-client-in-other-pool.md`.

**How it shows.** The filesystem `other` exists. `plan --state-pool nsrebuild.other` lists an ambiguous client, which then disconnects. A job
in the default pool reopens the filesystem without blocklisting it, and it overwrites newer data. With any other pool name it is fenced.

**Cause.** `visit_jobs_in_other_pools` (`src/job/other_state_pools.cc`) skips that pool by its name, although a job may be created there.

**Fix.** That pool is read too, unless the OSD map shows an inactive PG in it. An error there gives no warning and no client check.

**Rejected.** Refusing such a pool for a new job. Filesystems may share a state pool, and the other filesystem can be created after the job.

**Cost.** One operation timeout if a PG of that pool is inactive although enough of its OSDs are up. A job in such a pool is still missed
while the pool is unreadable.

**Tests.** `test_ambiguous_client_in_shared_pool.py`, and `test_unreadable_state_pool.py` for a forbidden pool.
