# A phase's duration included the clock offset between two coordinators

**Found by** a tester, a model. With skewed agents, a command printed "finished scan in 19200 h".

**Cause.** A stage's start and end are wall times of the coordinator that stored each.

**Fix.** If the difference is negative, or exceeds what the command has observed by more than 10 s, the command prints its own measurement.

**Limit.** That needs a poll before the phase began.

**Still open.** The JSON output still has the coordinators' times. On real Ceph, a scan that a host with a clock one day ahead had resumed took 86,409 s. A job
that is really resumed a day later stores the same times. `StageDurationTest.ExcludesTheClockOffsetOfALaterCoordinator` expects that failure.

**Test.** `ProgressTest.PhaseDurationIgnoresTheClockOffsetOfANewCoordinator`.
