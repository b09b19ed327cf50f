# Corrupt state in the default pool stops a restart in another pool (open)

**Found by** a tester, a model, who read the change that retires a plan in the default pool. After a plan, the job counter or the
control record was overwritten. `recover --restart --state-pool spare` exited with 1 and a decoding error. Before that change it recovered.

**Cause.** `retire_job_in_default_pool` decodes both records, and catches only the errors of the store.

**Fix.** An undecodable counter now reads as a lost one. The control record has no fix yet.

**Test.** `test_corrupt_default_state_pool.py`, whose case `record` is expected to fail.
