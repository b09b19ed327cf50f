# `undo` removes the state pointer of a replaced job that has lost its control object

**Found by** a tester, a model, who varied the case of `bug-pointer-after-lost-job-object.md`.

**How it shows.** Job 1, in the pool `spare`, publishes the source of three moves, and its mount writes. Job 2 replaces it, and job 1 loses
`recovery_control`. After `undo`, `recover` starts a job in the default pool and exits with 0. The moved inodes and a remaining hard link are
root's, and the symlink is an empty file. The names that the mount removed return, and its new file is in lost+found.

**Cause.** An absent control object reads as retired without evidence, so neither `release_state_pointer` nor `has_unfinished_writes`
(`src/job/recovery_job.cc`) keeps the pointer. `require_control_object` checks only the selected job.

**Fix.** `undo` and `cleanup` first recreate the absent control objects of the replaced jobs, as `recover` does. That must precede the
deletion of the successor, whose job object lists the required jobs. It stops at a job that has reopened the filesystem.

**Cost.** Up to four reads for each job number of the incident.

**Test.** `test_attributes_survive_undo_after_a_lost_control_object` in `test_unfinished_job_without_pointer.py`.
