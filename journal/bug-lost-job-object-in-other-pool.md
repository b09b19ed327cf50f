# A lost job or control object hides an unfinished job from another state pool

**Found by** a tester, a model. A job published the source of three moves, and lost its job object or its control object. `recover
--restart --state-pool spare` was not refused, and reopened a tree with lost owners and xattrs, and a symlink that became an empty file.

**Cause.** `find_unfinished_job` (`src/recovery/job_preconditions.cc`) lists only jobs that have a job object, and reads a lost
control object as retired. Its caller restores only the counter of the other pool.

**Fix.** The check restores all lost objects of the series that the state pointer names, as a command in that pool does, and then
refuses with that pool's name.

**Test.** `test_lost_job_object_in_other_pool.py` fails without the fix, except for its control.
