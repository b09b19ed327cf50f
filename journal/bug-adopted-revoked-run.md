# A new coordinator adopted a revoked run, and the audit log lost records

**Found** by CI: seed 349 of `SimulationTest.RecoveryUnderFaultsEqualsTheFaultFreeRun`, after unrelated changes had shifted its schedule. The sealed audit log lacked the two
records of stage `fill-lost-found`, one of them for a destroyed journal.

**Cause.** A run of that stage was corrupt, so the coordinator revoked it, and then lost its lease. A worker still offered the finished attempt that had written the run. The next
coordinator adopted it instead of running the task, accepted its commit, and sealed the plan. Every later replay of the log omits a commit with a revoked run, and so lacked the stage's output.

Wrong guess: that the recomputed task had other parameters. A trace showed that it never ran again.

**Fix.** A coordinator adopts no attempt that has a commit with a revoked run. It costs nothing without a revocation.

**Test.** That seed failed before the fix and passed after it, on one commit. No test forces this history, so a later change of the schedule can lose it.
