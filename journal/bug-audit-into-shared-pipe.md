# An export into a pipe that stderr shares is truncated (open)

**Found by** a tester, a model, whose load script read both streams from one pipe.

**How it shows.** `nsrebuild audit 2>&1 | PROGRAM` exits with 1 as soon as the pipe is full. The error message is lost for the same
reason.

**Cause.** The log of librados makes stderr non-blocking if it is a pipe. stdout shares the file description, so a write fails with
EAGAIN.

**Not fixed.** No code was tried. The flags could be restored after each client is created.

**Test.** `test_audit_into_shared_pipe.py`.
