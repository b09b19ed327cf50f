# Durations across coordinators

**Found by** a tester, a model. With skewed agents, a command printed "finished scan in 19200 h". On real Ceph, a scan that a host with a clock
one day ahead had resumed took 86,409 s in the JSON output and the metrics.

**Cause.** A stage's start and end were wall times of the coordinator that stored each. A job that is really resumed a day later stored the same times.

| Option | Result |
|---|---|
| The command prints its own measurement if the difference is negative, or 10 s above what it has observed | Kept for phases, whose stages can have different coordinators. It needs a poll before the phase began, and does nothing for JSON |
| Store an elapsed time with each commit and in the status | Both records are nested in others, so that is a new format |
| **Give each stage a clock that stops between its last commit and its resumption** | Chosen. A coordinator computes its offset when it loads the log, and no record changes |

A duration therefore omits the time without a coordinator, and the uncommitted work before it. While a resumed stage runs, its `start_time` is
its duration before now.

**Tests.** `StageDurationTest.ExcludesTheClockOffsetOfALaterCoordinator` and `ProgressTest.PhaseDurationIgnoresTheClockOffsetOfANewCoordinator`.
