# An agent serves the job of another filesystem (open)

**Found by** a tester, a model. After a partial publication in a shared state pool, `cephfs` was recreated with id 3 and `other`
with id 1. While an agent of `other` ran, `recover --fs cephfs` called its new job stale, and advised `ceph fs fail other`.

**Cause.** `serve_state_pool` (`src/recovery/agent.cc`) does not call `require_own_job`, so the agent compares the job with its
own filesystem's MDS map.

**Not fixed, and not yet tried.**

**Test.** `test_agent_of_other_filesystem.py`, which is expected to fail except for its control.
