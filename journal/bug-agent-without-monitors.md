# An agent that reaches no monitor stops the job

**Found by** the runbook's test, which hung once in CI on Ceph 18. It removes the agent's key while the agent runs, and then
recovers again. The agent still had a ticket for the OSDs, so it registered and took every task.

**Cause.** Each task checks the MDS map first. That timed out, the scheduler took the timeout for the cluster's, and gave the
task to the same agent again. The command's own worker gets no tasks while an agent is live.

**Fix.** After a timeout, a worker gets no new attempt for 60 s or until it commits, if any other worker has had none. The
exclusion outlasts the stage, because a job has dozens of stages and each would otherwise wait for a timeout again.

Wrong guess: that the task times out. The test hung again, with attempts that never returned, and their copies went to the
same agent. A worker that has no commit in the stage is now also avoided once its attempt is copied.

**Cost.** After an OSD outage, an idle agent whose last attempt timed out is unused for up to 60 s.

**Tests.** `BrokenAgentTest.OtherHostsRunTheTasksOfAnAgentThatReachesNoMonitor` and
`OtherHostsRunTheTasksOfAnAgentWhoseAttemptsNeverReturn`.
