# Snapshot trimming hides an outside write to a later data object

**Found by** a tester, a model, who read the comparison of the pools.

**How it shows.** After `plan`, another program appends to a file's second object, and the OSD then trims a clone of that object. `recover`
publishes the outdated plan, and the appended bytes lie beyond the file's size.

**Cause.** Trimming replaces the epoch of the last write, so `is_written_since` took every trimmed object for unwritten. The manifest has no
version of a later data object, so no other comparison found the write.

**Failed attempt.** A trimmed object counted as written if its user version exceeded the recorded, nonzero version of its PG. A second tester,
a model, showed that plain trimming then made a job stale. The wrong guess was that a backfill resets the PG's version to 0: an OSD that returns
keeps its old one, and a merged PG that of the merge target. That tester also showed that the attempt missed the write in a PG with the version 0.

**Fix.** Trimming moves the write's log version and epoch to `prior_version`. If that has the object's user version, its epoch is the write's,
and the usual rule applies.

**Limit.** By reading, the write is still missed if the object was trimmed twice since, or trimmed and deep-scrubbed.

**Tests.** The `trimmed` case of `test_write_before_trimming.py` failed before. The `backfilled` and `merged` cases of
`test_trimming_after_backfill.py`, and the first case of `test_write_after_backfill_and_trimming.py`, failed with the first attempt.
