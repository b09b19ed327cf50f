# `cleanup` reads the inode tables once an earlier job is deleted

**Found by** a tester, a model, as a regression of [the fix for a lost control object](bug-pointer-after-lost-control-object.md).

**Steps.** Run `plan`, `plan --restart` and `cleanup --job 1`. `cleanup --job 2` then exits with 1 if its key covers only the state pool and the
state pointer. The runbook's keys are not affected.

**Cause.** `restore_absent_controls` (`src/recovery/lost_job_objects.cc`) calls `restore_job` for the deleted job, which calls `query_job_scope`
before it checks that the job has no objects.

**Fix.** The check of `has_evidence_objects` precedes `query_job_scope`. That caused [a regression](bug-reads-for-deleted-job.md).

**Test.** `test_cleanup_after_deleted_predecessor.py`.
