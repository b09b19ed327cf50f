# A coordinator crashed after the job's log had changed between two loads

**Found by** a developer, a model: `SimulationTest.CatchesAnUnguardedLease` ended in SIGSEGV once a change of the publication had changed its schedules. It was not seen without that test's injected defect.

**Cause.** After a failure, a run of the driver loads the catalog twice, and kept the indexes of the first load's sealed stages. The second catalog can lack them if another coordinator has rewritten the log.

**Fix.** Each load starts with no visible stage.

**Test.** That one, which crashed twice of twice before.
