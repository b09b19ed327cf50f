# `cleanup` overlooks a finished job that has lost its job object

**Found by** a tester, a model, by reading how lost job objects are restored.

**How it shows.** A mount has written under job 1, and job 2 has reopened the filesystem. After the loss of the job object of job 2,
`cleanup` refuses job 1, and advises another recovery.

**Cause.** `has_finished_successor` (`src/recovery/cleanup.cc`) skips a job without a job object, and `restore_job` recreates none for
a finished job.

**Fix.** It reads only the successors' control objects, which show whether the incident has ended.

**Test.** `test_cleanup_after_lost_job_object.py`.
