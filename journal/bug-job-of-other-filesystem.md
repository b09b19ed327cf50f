# `cleanup` deletes the job of another filesystem (open)

**Found by** a tester, a model, who recreated two filesystems with each other's ids. Both used one state pool. `status` and
`audit` showed the first filesystem's job under the name of the second, and `cleanup` deleted it, although no MDS had served it.

**Cause.** Jobs are found by filesystem id, and only `start_job` calls `require_own_job`.

**Not fixed, and not yet tried.**

**Tests.** `test_job_of_other_filesystem.py`, which is expected to fail.
