# A late writer left an empty object after `undo` (L28)

**Found by** a model, as the checker of clients' records.

**Symptom.** A publisher was paused before it created a dirfrag, resumed after `undo`, and was killed. The pools were no longer byte-identical.

**Cause.** No version can guard an exclusive create, and only the next job blocklisted the registered writers.

**Fix.** `undo` and a rollback blocklist them before their first write. That happens once per job, since later registrations are those of their own tasks.

**Cost.** A publisher that is in a write at that moment is blocklisted; an agent then reconnects.

**Test.** `test_late_writer_that_is_killed_leaves_no_object_after_undo`.
