# A repeated `recover` advised stopping the repaired filesystem (OPS-14b)

**Found by** a tester, a model. The terminal closed, agents finished the job, and the repeated command said only "stop the
filesystem first".

**Cause.** After a finished job the command starts a new one, whose preflight knows nothing of the old.

**Fix.** The refusal first says that the job has finished, and limits the advice to new damage. Exit code 0 would be a false
success in a later incident.

**Tests.** `test_repeated_recover_says_that_agents_have_finished_the_job`.
