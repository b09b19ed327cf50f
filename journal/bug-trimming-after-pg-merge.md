# Snapshot trimming in a merged PG makes a job stale (open)

**Found by** a tester, a model, who read the comparison of the pools. The PGs had merged before the job. After `plan`, the OSDs
trimmed a clone and the primary restarted. `publish` then exited with 3, and said that another program had written the object.

**Cause.** Trimming gives the head a new log version and keeps its user version, and `is_trimmed_since_write` expects the log
version to be the higher one. A merged PG continues the log with the latest epoch, whose version can be below its objects'.

**Wrong guess.** Trimming alone does not show the bug, since it leaves the PG's `last_user_version` as it is.

**Failed attempt.** The comparison took no object for written in a PG that had its recorded `last_user_version`. That passed the first
case, but [missed a write](bug-write-after-merge-and-backfill.md), and was undone.

**Two histories.** Take a later data object with user version 500 and a log version of 25 in a new epoch, in a PG whose version has gone from
20 to 601. Either it had 500 and was trimmed, or it had 499 and was written. Only its times and its last writer's id differ, and the
job has recorded neither. Comparing the OSD's `local_mtime` with the start of the job would make the check depend on two clocks.

Two further rules were considered, and neither was built:

- An object whose version equals the manifest's is unwritten. That misses a write between the baseline and the scan of the object,
  and the manifest has no version of a later data object.
- An object whose version is at most the PG's recorded one is unwritten. A merge or a backfill during the job lowers the PG's
  version, so a client's write can then leave the same user version, log version and epoch as trimming.

A missed write can publish a wrong plan, whereas this bug costs a scan.

**Tests.** `test_trimming_after_pg_merge.py`. Its cases `merged` and `merged-and-written` are expected to fail.
