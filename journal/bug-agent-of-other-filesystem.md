# An agent serves the job of another filesystem

**Found by** a tester, a model. After a partial publication in a shared state pool, `cephfs` was recreated with id 3 and `other`
with id 1. While an agent of `other` ran, `recover --fs cephfs` called its new job stale, and advised `ceph fs fail other`.

**Cause.** `serve_state_pool` (`src/recovery/agent.cc`) does not call `require_own_job`, so the agent compares the job with its
own filesystem's MDS map.

The mount lacked the check too. And the check itself looked only at MDS maps, so `cleanup` deleted the job of a filesystem that had
not been recreated yet. A reviewer, a model, found both by reading.

**Fix.** `find_other_owner` also reads the tag of the job's metadata pool, unless the job has this filesystem's first data pool.
Agents skip such a job, and the mount refuses it.

**Tests.** `test_agent_of_other_filesystem.py` and `test_job_of_other_filesystem.py`.
