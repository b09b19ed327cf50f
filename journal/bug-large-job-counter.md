# A large number in an earlier release's job counter makes the commands hang

**Found by** a tester, a model, who tested [a fix](bug-damaged-job-counter.md). The bug is older than that fix.

**How it shows.** The newest job of 0.2.0 is finished, and the counter is damaged to 268,435,455. `status` and `recover --restart` print nothing until
a timeout. With 127, the highest one-byte value, `recover` and the `cleanup` of an earlier job took about 60 s in place of 5 s and 1 s.

**Cause.** `JobCounter::read_number` keeps a number without a copy unless the search finds a higher or an open job. The callers visit each lower
number, and `restore_job` sends 4,224 reads for each that has no job and no deletion record.

**Fix.** A number more than `kMaxDeletedJobCount` above the search's result counts as damaged, unless it names a job.

**Cost.** If an earlier release has deleted more than 64 newest jobs, their numbers are used again, as after the loss of the counter.

**Test.** `test_large_job_counter.py`. Its `large` case failed before.
