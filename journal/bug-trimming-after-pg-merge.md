# Snapshot trimming in a merged PG makes a job stale (open)

**Found by** a tester, a model, who read the comparison of the pools. The PGs had merged before the job. After `plan`, the OSDs
trimmed a clone and the primary restarted. `publish` then exited with 3, and said that another program had written the object.

**Cause.** Trimming gives the head a new log version and keeps its user version, and `is_trimmed_since_write` expects the log
version to be the higher one. A merged PG continues the log with the latest epoch, whose version can be below its objects'.

**Wrong guess.** Trimming alone does not show the bug, since it leaves the PG's `last_user_version` as it is.

**Fix.** None yet. Two rules were considered, and neither was built:

- An object whose version equals the manifest's is unwritten. That misses a write between the baseline and the scan of the object,
  and the manifest has no version of a later data object.
- An object whose version is at most the PG's recorded one is unwritten. A merge or a backfill during the job lowers the PG's
  version, so a client's write can then leave the same user version, log version and epoch as trimming.

A missed write can publish a wrong plan, whereas this bug costs a scan.

**Tests.** `test_trimming_after_pg_merge.py`. Its `merged` case is expected to fail.
