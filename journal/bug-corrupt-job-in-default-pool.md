# A corrupt job in the default pool breaks `status` after a recovery in another pool

**Found by** a tester, a model, as a lead. `status` exited with 1 and advised `recover --restart`, although the filesystem was in service.

**Cause.** `has_later_job` opened the default pool's last job to compare its age with that of the job that the state pointer names.

**Fix.** A corrupt job there does not count as the later one. It has ended, and would have moved the pointer if it had written.

**Test.** `test_corrupt_default_state_pool.py`, case `parameters`.
