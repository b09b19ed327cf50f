# `cleanup` deleted a job that another command had just resumed

**Found by** the operator simulation, at seed 385, after an unrelated change had shifted its schedule. Nothing was lost, since the job
had not written, but `plan` failed in the middle of its scan.

**Cause.** `cleanup` ran an empty request to find out whether the job's coordinator was alive, and retired the job after that request
had ended. A waiting command could start in between.

**Fix.** It retires the job inside the request.

**Test.** `SimulationTest.NoEventBetweenCommandsDestroysData`. Its observer does not take that request for a scan.
