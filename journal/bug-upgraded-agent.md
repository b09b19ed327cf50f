# One upgraded agent hung a running job of 0.3.0

**Found by** a tester, a model, with `test_operator_mixed_agents.py`.

**Cause.** An agent joined every job. A coordinator of engine format 1 decodes a whole report before it compares the build id, and failed on the new fields.

**Fix.** An agent does not join a job of that format, and logs why. It joins within 5 s once a current coordinator has written to the job. Since 0.4.0, a coordinator reads only the header of another build's report.

**Test.** `test_mixed_releases.py`, with release 0.1.0.
