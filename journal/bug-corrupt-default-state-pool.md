# Corrupt state in the default pool stops a restart in another pool

**Found by** a tester, a model, who read the change that retires a plan in the default pool. After a plan, the job counter or the
control record was overwritten. `recover --restart --state-pool spare` exited with 1 and a decoding error. Before that change it recovered.

**Cause.** `retire_job_in_default_pool` decoded both records, and caught only the errors of the store.

**Fix.** An undecodable counter now reads as a lost one. Any error in retiring the default pool's job is a warning,
which says to give `--state-pool` to every command. The corrupt record stays in that pool.

**Test.** `test_corrupt_default_state_pool.py`.
