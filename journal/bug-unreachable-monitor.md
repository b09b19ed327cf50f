# One unreachable monitor of the quorum stopped the job (K9)

**Found by** a reviewer, a model, by reading. With one monitor's port blocked for the command, `recover` exited with 1: "cannot list
the sessions of mon.other: No such device or address".

**Cause.** The fence asks each monitor of the quorum for its sessions, and any failure ended the request.

**Fix.** A monitor that does not answer and is still in the quorum is skipped. A former client may be connected to it, so the job
repairs, and stops before reopening until the operator has answered. If the monitor has left the quorum, the query is repeated.

**Wrong guess.** The error was expected to be ETIMEDOUT. librados returns ENXIO after its retries.

**Cost.** Each listing waits for those retries. The job asks even if the session records look complete, because a session can be the only
trace of a journal's lost tail.

**Also.** `mgr fail` takes a global id of 2^31 or more for a name, so the manager is then failed by its name. That has no test.

**Test.** `test_unreachable_monitor.py`.
