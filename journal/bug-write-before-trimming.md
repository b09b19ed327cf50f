# Snapshot trimming hides an outside write to a later data object

**Found by** a tester, a model, who read the comparison of the pools.

**How it shows.** After `plan`, another program appends to a file's second object, and the OSD then trims a clone of that object. `recover`
publishes the outdated plan, and the appended bytes lie beyond the file's size.

**Cause.** Trimming replaces the epoch of the last write, so `is_written_since` took every trimmed object for unwritten. The manifest has no
version of a later data object, so no other comparison found the write.

**Fix.** Trimming keeps the user version. A trimmed object is written if that exceeds the recorded version of its PG.

**Rejected.** Doing so for a PG with the recorded version 0, which a backfill leaves. All its objects exceed that, so
[any trimming would make the job stale](bug-backfill-comparison.md).

**Limit.** By reading, the write is still missed in such a PG, and in one that has merged, if the object's version stays below the recorded one.

**Tests.** The `trimmed` case of `test_write_before_trimming.py` failed before. `PoolStateTest` has the objects that were only trimmed.
