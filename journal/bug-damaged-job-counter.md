# A job counter with another valid number hides a job

**Found by** a reviewer, a model, by reading. With a half-published job 2 and the counter at 1, `status` showed the retired job 1, and
`--restart` in another state pool was not refused. Without the counter, commands other than `plan` and `recover` found no job.

**Cause.** The counter had no redundancy, and only the start of a job searched for jobs, if the counter was absent or undecodable.

**Fix.** An xattr has a copy of the number. `read_number` itself searches if the two differ or the object is lost, and also finds a job
that has lost its control object. The start of a job also looks for the number after a valid counter, which RADOS may have reverted.

**Cost.** 128 reads in place of one while a state pool has no counter. Idle agents poll only the stored number.

**Second fix.** An earlier release's counter has no copy, so any valid number was believed. Unless it names an open job, `read_number` now compares
it with the search. A higher job wins. So does a lower one that is open, because a job ends before its successor is created. Otherwise the
stored number stays, since the jobs up to it may have been deleted: a number that is too high then only leaves a gap.
That costs 256 reads for each read of such a counter, until the next job rewrites it.

**Test.** `test_damaged_job_counter.py`.
