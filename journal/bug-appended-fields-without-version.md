# Release 0.4.0 abandoned a newer job, and then failed

**Found by** a tester, a model, with `test_earlier_release_on_current_job.py`, which needs that release's program. It was never released.

**How it showed.** On an admin host that was not yet upgraded, `status` failed with "stored record has trailing bytes". `plan --restart` marked a finished repair as abandoned, and then failed likewise. No data was lost.

**Cause.** Fields were appended to the plan's summary and to audit records. That needs no new version for a later reader, and the manual said so. But an earlier reader rejects trailing bytes.

**Fix.** The job and plan formats are 4, with the decoder of 3. So 0.4.0 refuses the job before it changes anything. The manual now asks for a new version in each release that appends a field.

**Cost.** None at run time.

**Test.** `PlanFormatTest.ReleaseOfFormat3RefusesCurrentJobsAndPlans`. The tester's script passes unchanged.
