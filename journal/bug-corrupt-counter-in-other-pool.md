# A corrupt job counter hides an unfinished job from another state pool

**Found by** a tester, a model. A job published the source of three moves, and the job counter was overwritten. `recover --restart
--state-pool spare` was not refused, and reopened a tree with lost owners and xattrs, and a symlink that became an empty file.

**Cause.** An undecodable counter reads as 0. `restore_counter` runs only for the selected pool, so
`require_no_unfinished_job_elsewhere` (`src/recovery/job_preconditions.cc`) finds no job in the pool that the unfinished state
pointer names.

**Fix.** The check restores the counter of the pool that the pointer names, before it lists the jobs.

**Test.** `test_corrupt_counter_in_other_pool.py` fails without the fix, except for its control.
