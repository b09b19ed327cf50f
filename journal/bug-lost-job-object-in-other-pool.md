# A lost job or control object hides an unfinished job from another state pool (open)

**Found by** a tester, a model. A job published the source of three moves, and lost its job object or its control object. `recover
--restart --state-pool spare` was not refused, and reopened a tree with lost owners and xattrs, and a symlink that became an empty file.

**Cause.** `find_unfinished_job` (`src/recovery/job_preconditions.cc`) lists only jobs that have a job object, and reads a lost
control object as retired. Its caller restores only the counter of the other pool.

**Not fixed, and not yet tried.**

**Test.** `test_lost_job_object_in_other_pool.py`, which is expected to fail except for its control.
