# A plan of an earlier release was published (OPS-5)

**Found by** a model, as tester of the operator's tools.

**Symptom.** 0.1.0 planned with `--infer-owners`; 0.2.0 described that plan by its own safe rule, and published the unsafe one. A file
of mode 0600 became another user's, with mode 0664.

**Cause.** A committed plan was published by any later release, unless it had missed a pool or a rank.

**Fix.** The job and plan formats are 3, and `job::require_current_format` refuses to publish, reopen or write through the mount
with any earlier plan. It names `recover --restart`, with the job's options.

**Rejected.** Publishing an earlier plan if its summary shows that no corrected rule applied. That cannot be sound: a journal that
was reset looks like a flushed one in the summary, and an unrepaired root layout is the absence of a change. Planning again and
comparing costs as much as `--restart`. Refusing every earlier plan also removed the checks for a missed pool or rank.

**Cost.** An upgrade in mid-job needs a new scan.

**Tests.** `test_golden_jobs.py`, `test_interrupted_job_of_an_earlier_format_is_replaced_without_loss`, and
`JobScopeTest.Format1PlanThatMissedARankIsRefused`.
