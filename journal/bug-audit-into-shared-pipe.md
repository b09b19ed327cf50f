# An export into a pipe that stderr shares is truncated

**Found by** a tester, a model, whose load script read both streams from one pipe.

**How it showed.** `nsrebuild audit 2>&1 | PROGRAM` exited with 1 as soon as the pipe was full. The error message could be lost for the
same reason. `recover` exited with 1 if the pipe of its stderr was full.

**Cause.** The log of each new librados context makes stderr non-blocking if it is a pipe. stdout shares the file description, so a write
failed with EAGAIN.

**Fix.** While `RadosClient` creates its context, descriptor 2 is a private description of the pipe, and the stdio lock of stderr holds other
threads' messages back. The caller's description never changes.

**Rejected without a trial.** Restoring the flags afterwards leaves an interval in which a write of another thread or process fails, and two
processes on one pipe can restore each other's O_NONBLOCK.

**Cost.** Contexts are created one at a time, which was not measured. If the pipe cannot be reopened, as with another user's, what librados
prints during that one call is discarded.

**Test.** `test_audit_into_shared_pipe.py`. Its `shared` and `recover` cases failed before the fix.
