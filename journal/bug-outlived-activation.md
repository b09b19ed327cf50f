# An interrupted reopening answered for a later incident

**Found by** a model, as tester of the operator's tools.

**Symptom.** `recover` was interrupted while it waited for MDS daemons, which then started and served. In a later incident, `recover`
without `ceph fs fail` scanned nothing, and exited with 0 and the old summary.

**Cause.** Any job in phase `activating` was resumed while a rank was up.

**Fix.** If all ranks are active, none awaits registration, and an MDS has failed since the repair, the job is marked finished. The command
then refuses the running MDS as usual.

**Cost.** Repeating the interrupted command after such a failover exits with 3 instead of 0.

**Test.** `PreconditionTest.InterruptedActivationIsResumedOnlyUntilAnMdsHasFailed`.
