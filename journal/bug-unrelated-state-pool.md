# Another filesystem's state pool stops every job that has the runbook's keys (open)

**Found by** a tester, a model, by reading the second fix in `bug-ambiguous-client-in-other-pool.md`, which introduced it.

**How it shows.** `verify --fs other --state-pool spare` has run once. Each `recover --id nsrebuild` of an undamaged filesystem then exits
with 5, and tells the operator to end the mounts on all hosts. Neither the message nor the runbook names the grant that avoids the stop.

**Cause.** `visit_jobs_in_other_pools` (`src/job/other_state_pools.cc`) reads each pool with nsrebuild's application tag, and the runbook's
keys may read only the filesystem's own state pool.

**Test.** `test_unrelated_state_pool.py`.
