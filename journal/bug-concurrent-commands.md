# Concurrent commands deleted a job, dropped an option, or reopened a replaced job (I9)

**Found by** a model, in field trials of 0.2.0; the last case by the simulation of command sequences.

**Symptom.** `cleanup` deleted a job that was scanning. The second of two `recover` commands lost its `--infer-owners`. A replaced job
that was waiting for an MDS made the filesystem joinable again. A request failed with a phase error after a paused coordinator had
completed its change of phase.

**Cause.** None of these read the job's state again after the point at which another command could change it.

**Fix.** `cleanup` submits an empty request, which the engine refuses while another one is live. A command that joins a new job compares
the options. The wait for the ranks checks the phase in each poll. A driver that meets a new phase starts again, as after a takeover.

**Failed attempt.** `cleanup`'s request first had no stop signal, so a simulated process that had crashed retried forever.

**Cost.** One read of the control object per poll.

**Tests.** The last three tests of `precondition_test.cc`, `ReplacementTest.SuccessorOfAPausedCoordinatorContinuesInTheNewPhase`.
