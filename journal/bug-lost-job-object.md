# One lost object made a job count as deleted (ENG-6)

**Found by** a tester, a model. Without its job object or control object, a half-published job was ignored, and the inodes in
transit lost their attributes. Without the job counter, `recover` joined the finished job 1 and reported success.

**Cause.** Absence meant deletion, or no job.

**Fix.** Before it chooses a job, `recover` or `plan` derives an absent counter from the jobs' control objects. If the newest job has only
one of its two objects, and the MDS interlock shows an unfinished repair, the other is recreated and the job is replaced. Its
writes stay, and its move log is evidence. A refusal would have had no step to name.

**Cost.** 64 reads before a filesystem's first job. Such a job cannot be rolled back, and with the control object the mount's
unacknowledged operations are lost. Jobs of earlier releases set no interlock when they publish, and are not covered.

**Tests.** `test_lost_job_object.py`, which no longer accepts a refusal.
