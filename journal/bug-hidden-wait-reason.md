# `status` does not name the PG that the coordinator waits for

**Found by** `test_inactive_pgs_are_named_and_waited_for`, which failed once in CI on a loaded machine.

**Cause.** After a timeout of the driver, the reason was shown for the 0.5 s before the next try, and then hidden for the 30 s that this
try took. The test saw it only if a poll hit that window, and so did an operator.

**Fix.** The reason stays until the driver runs a stage.

**Cost.** None.

**Test.** `JobFaultTest.StatusNamesATimeoutOfTheDriverWhileItTriesAgain`.
