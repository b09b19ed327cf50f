# `cleanup` deletes the job of another filesystem

**Found by** a tester, a model, who recreated two filesystems with each other's ids. Both used one state pool. `status` and
`audit` showed the first filesystem's job under the name of the second, and `cleanup` deleted it, although no MDS had served it.

**Cause.** Jobs are found by filesystem id, and only `start_job` called `require_own_job`.

**Fix.** Every command that opens a job makes the same check, and names the filesystem that has the job's metadata pool. That
filesystem still reaches the job through its state pointer.

**Not covered.** While no visible filesystem has the job's metadata pool, the job counts as the selected filesystem's own, as it
does after that filesystem was recreated with a new metadata pool.

**Cost.** One monitor query for each such command.

**Tests.** `test_job_of_other_filesystem.py`.
