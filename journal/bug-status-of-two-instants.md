# `status` showed a request as succeeded in the phase before its last

**Found by** the test suite, once, under load: `succeeded` came with `reopening`, although the outcome said "repaired".

**Cause.** The phase was read before the request's state, and the job ended between the two reads.

**Fix.** The state is read first. A request that has ended changes no phase. The first fix covered only the JSON output. A
reviewer, a model, found the same order twice in the text output, so one function now reads both values.

**Cost.** None.

**Test.** `JobStateTest.EndedRequestHasItsLastPhase` runs a whole request between the two reads.
