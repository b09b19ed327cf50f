# Snapshot trimming in a merged PG makes a job stale (open)

**Found by** a tester, a model, who read the comparison of the pools. The PGs had merged before the job. After `plan`, the OSDs
trimmed a clone and the primary restarted. `publish` then exited with 3, and said that another program had written the object.

**Cause.** Trimming gives the head a new log version and keeps its user version, and `is_trimmed_since_write` expects the log
version to be the higher one. A merged PG continues the log with the latest epoch, whose version can be below its objects'.

**Wrong guess.** Trimming alone does not show the bug, since it leaves the PG's `last_user_version` as it is.

**Fix.** None yet.

**Tests.** `test_trimming_after_pg_merge.py`. Its `merged` case is expected to fail.
