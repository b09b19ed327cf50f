# A lost state pointer hides a half-published job

**Found by** a tester, a model, who removed each object that identifies a job.

**How it shows.** A job in the pool `spare` publishes the source of three moves, and `state_pointer` is lost. `recover` without
`--state-pool` exits with 0. The moved inodes are root's, and the symlink is an empty file.

**Cause.** `require_no_unfinished_job_elsewhere` (`src/recovery/job_preconditions.cc`) returns if there is no pointer, although the interlock
shows an unfinished job, and `spare` has nsrebuild's application tag.

**Fix.** Before a job is created, `require_no_interlock_holder_elsewhere` reads the interlock. If no job of the selected pool explains it,
and another pool has an unfinished repair, the command refuses and names that pool. An interlock that no readable pool explains does not
refuse, because no step would resolve that.

**Cost.** The other state pools are read once more, which takes one operation timeout for each that is down.

**Limit.** The job is still missed if the interlock was removed too, the MDS map has a new id, or the pool lacks nsrebuild's application
tag.

**Tests.** `test_attributes_survive_a_lost_pointer` and `test_undone_job_in_another_pool_does_not_refuse` in
`test_unfinished_job_without_pointer.py`.

**Measured.** With an inactive, unused state pool, `plan` took 94 s, against 32 s on an earlier build (one run each). The search for stored
scrub errors probably has a share in that.

`test_attributes_survive_a_lost_pointer_and_interlock` shows the first limit, and is expected to fail.
