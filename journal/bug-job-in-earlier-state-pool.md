# After `plan` and `undo`, `status` and `audit` showed an earlier incident's job if that used another state pool

**Found by** a tester, a model.

**Cause.** Commands follow the state pointer unless the selected pool has an open job. A job that has not written does not move the pointer.

**Fix.** If the pointer's job has finished and the selected pool has one from a later MDS map epoch, that one is shown. Epochs are
compared only within one filesystem id.

**Test.** `test_abandoned_job_after_other_state_pool.py`.
