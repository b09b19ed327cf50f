# `undo` and `cleanup` remove the state pointer that a replaced job needs

**Found by** a tester, a model. Job 1, in the pool `spare`, published the source of three moves, and its mount wrote. `plan
--restart` replaced it, and its job object was then removed. After `undo` or `cleanup` of job 2, the `recover` that `undo` advises
started a new series in the default pool, and its tree had 24 differences: lost owners and xattrs, a symlink that became an empty
file, deleted names that returned, and the mount's new file in lost+found. In the default pool, the inodes in transit lose their
attributes too if the interlock was removed.

**Cause.** `remove_state_pointer_unless` (`src/job/recovery_job.cc`) consults `list_jobs`, which omits a job without its job
object. Only `plan` and `recover` restore that object. They need the pointer to find the pool, and the pointer or the interlock to
take the repair for unfinished.

**Fix.** An unfinished pointer stays while a control object of the incident shows writes or evidence. The cost is one read for each
job number.

**Test.** `test_pointer_after_lost_job_object.py` fails without the fix, except for its control.
