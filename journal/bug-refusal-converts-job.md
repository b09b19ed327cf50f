# A refused `recover` made a job of 0.3.0 unusable for both releases

**Found by** a tester, a model, with `test_operator_refusal_converts_job.py`.

**Cause.** The refusal came from inside a request. A request stores its progress in the current format, but raised the job's version only with a log entry, so the job could also look corrupt.

**Fix.** `recover`, `plan` and `undo` refuse before they run a request. A coordinator raises the version with its first write.

**The first fix was incomplete.** It passed with release 0.1.0, but the original script still failed for a plan of 0.3.0: the search for an outside write is a request too. It is now omitted for a job of engine format 1.

**Cost.** Such a job needs `--restart` even if an outside write has made it stale.

**What remains.** An `undo` that its check of the objects refuses has run a request.

**Tests.** `test_mixed_releases.py`, and `PlannerRevisionTest.RefusalRunsNoRequest`.
