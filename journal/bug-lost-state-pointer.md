# A lost state pointer hides a half-published job (open)

**Found by** a tester, a model, who removed each object that identifies a job.

**How it shows.** A job in the pool `spare` publishes the source of three moves, and `state_pointer` is lost. `recover` without
`--state-pool` exits with 0. The moved inodes are root's, and the symlink is an empty file.

**Cause.** `require_no_unfinished_job_elsewhere` (`src/recovery/job_preconditions.cc`) returns if there is no pointer, although the interlock
shows an unfinished job, and `spare` has nsrebuild's application tag.

**Not fixed, and not yet tried.**

**Test.** `test_attributes_survive_a_lost_pointer` in `test_unfinished_job_without_pointer.py`, expected to fail except for its control.
