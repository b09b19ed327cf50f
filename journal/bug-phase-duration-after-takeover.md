# A phase's duration included the clock offset between two coordinators

**Found by** a tester, a model. With skewed agents, a command printed "finished scan in 19200 h".

**Cause.** A stage's start and end are wall times of the coordinator that stored each.

**Fix.** If the difference is negative, or exceeds what the command has observed by more than 10 s, the command prints its own measurement.

**Limit.** That needs a poll before the phase began. The JSON output still has the coordinators' times.

**Test.** `ProgressTest.PhaseDurationIgnoresTheClockOffsetOfANewCoordinator`.
