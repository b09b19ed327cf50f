# Objects of a deleted job return (U5)

**Found by** the promise check, in one of three CI runs of 0.2.0: `inbox.0000000000000003` remained after `cleanup`. A reviewer,
a model, guessed the cause from the code.

**Cause.** `cleanup` marks the job as deleted, lists its objects and removes them. A RADOS write creates its object, so any
process that was paused or cut off during the listing brought objects back. The guess named heartbeats. The first
reproduction, which pauses 41 simulated processes at different points, left all 8 inboxes and also 11 runs.

| Option | Outcome |
|---|---|
| Require that the inbox exists | Kept for later heartbeats, but not enough: a run is always a new object, and the first heartbeat may precede the coordinator |
| Read the control record after each write | Rejected: one more read of the job's hottest object for each run |
| A late process lists and clears the namespace | Rejected: `verify` reuses its namespace, so a paused process could delete the next job |
| Remember the names written since the last poll of the control record | Chosen. The poll exists already |

**Fix.** `LateObjectRemover` wraps a participant's store. When the participant ends and the job is deleted, it removes those
objects, guarded by versions that it read before the control record.

**Cost.** One batch of reads when a process leaves a job. A process that is killed between its late write and its next poll
still leaves the object, which nothing reads.

**Test.** `JobFaultTest.ProcessesThatResumeAfterTheDeletionLeaveNoObject`.
