# A corrupt job counter hides an unfinished job from another state pool (open)

**Found by** a tester, a model. A job published the source of three moves, and the job counter was overwritten. `recover --restart
--state-pool spare` was not refused, and reopened a tree with lost owners and xattrs, and a symlink that became an empty file.

**Cause.** An undecodable counter reads as 0. `restore_counter` runs only for the selected pool, so
`require_no_unfinished_job_elsewhere` (`src/recovery/job_preconditions.cc`) finds no job in the pool that the unfinished state
pointer names.

**Not fixed, and not yet tried.**

**Test.** `test_corrupt_counter_in_other_pool.py`, which is expected to fail except for its control.
