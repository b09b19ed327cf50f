# The runbook's last step did not delete a replaced job that has no plan

**Found by** a tester, a model.

**Cause.** The step ran `cleanup` only after a successful `audit`, which refuses a job without a plan.

**Fix.** It runs `cleanup` in any case. That is safe, because `cleanup` itself refuses a job whose audit log has not been exported.

**Test.** `test_runbook_cleanup_loop.py`.
