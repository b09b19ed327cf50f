# After `plan` and `undo`, `status` and `audit` show an earlier incident's job if that used another state pool (open)

**Found by** a tester, a model.

**Cause.** It came with the state pointer, which a job that has not written does not keep. The pointer stays, because without
it a half-published job in another pool was ignored, which lost attributes.

**Not fixed, and not yet tried.**

**Test.** `test_abandoned_job_after_other_state_pool.py`, expected to fail.
