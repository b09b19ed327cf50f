# One broken agent fails the job (S12)

**Found by** a reviewer, by reading, and reproduced by a tester; both are models. With one agent whose key lacked the data pool,
`recover` exited with 1 on each repetition, and did not name the host.

**Cause.** The scheduler treated every error that was not a timeout as the task's own.

**Fix.** A store error or an exception from a library is `kHostDependent`. The worker is excluded from the stage, and the task
runs elsewhere, on the command's own worker if no agent is left. The request fails when no worker remains, or when a task has
failed on three workers that had committed other work. Counting all workers would let three broken agents fail the job, and no
limit would try a bad task on each of 640 hosts.

The first version added a flag to `Failure`. Reports stay in the inboxes, and one that an earlier release had left there would
no longer have decoded. A new enum value changes no record.

**Cost.** A broken agent fails once in each stage. An error that every host has is reported after each has tried.

**Tests.** `BrokenAgentTest`, whose second case is the error that no host can avoid, and `test_broken_agent.py`.
