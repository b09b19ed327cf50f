# A refused `recover` made a job of 0.3.0 unusable for both releases

**Found by** a tester, a model, with `test_operator_refusal_converts_job.py`.

**Cause.** The refusal came from inside a request. A request stores its progress in the current format, but raised the job's version only with a log entry, so the job could also look corrupt.

**Fix.** `recover`, `plan` and `undo` refuse before they run a request. A coordinator raises the version with its first write.

**What remains.** If a PG has changed since the scan, the search for an outside write is a request, because a stale job is replaced without `--restart`. If it finds none, the earlier release
can no longer continue the job, and says so. `--restart` and `undo` still work. The same holds for an `undo` that its check of the objects refuses.

**Tests.** `test_mixed_releases.py`, and `PlannerRevisionTest.RefusalRunsNoRequest`.
