# The ambiguous clients of a plan in another filesystem's default state pool are ignored (open)

**Found by** a tester, a model, by reading the second fix in `bug-ambiguous-client-in-other-pool.md`.

**How it shows.** The filesystem `other` exists. `plan --state-pool nsrebuild.other` lists an ambiguous client, which then disconnects. A job
in the default pool reopens the filesystem without blocklisting it, and it overwrites newer data. With any other pool name it is fenced.

**Cause.** `visit_jobs_in_other_pools` (`src/job/other_state_pools.cc`) skips that pool by its name, although a job may be created there.

**Not fixed, and not yet tried.**

**Test.** `test_ambiguous_client_in_shared_pool.py`, which is expected to fail except for its control.
