# The runbook's last step does not delete a replaced job that has no plan (open)

**Found by** a tester, a model.

**Cause.** The step now runs `cleanup` only after a successful `audit`, which refuses a job without a plan. The earlier step
overwrote the only audit log, which was worse.

**Not fixed, and not yet tried.**

**Test.** `test_runbook_cleanup_loop.py`, expected to fail.
