# A clean stop was not noticed, and then got advice that damaged the filesystem (I4, OPS-11, OPS-14e)

**Found by** models, in field trials and as tester of the operator's tools.

**Symptom.** After an MDS had served and `down true` had stopped it, `publish` wrote the old plan, and deleted files returned. On a
healthy, cleanly stopped filesystem, `verify` and `plan` advised `ceph fs reset`, after which rank 0 was damaged. The commands that
`undo` printed left `max_mds` at 0.

**Cause.** A clean stop keeps `last_failure_osd_epoch`, and moves rank 0 from `in` to `stopped`. The check for "no ranks" read only `in`.

**Fix.** With no rank in, `last_failure_id` comes from the MDS map epoch in which the last holder left, as it already did for an
epoch of 0. A stopped rank 0 is accepted. `undo` prints `down false`.

**Failed attempt.** The first fix called every job stale while no rank was in. That forced the operator through `fs reset`, which is the second bug.

**Cost.** A few `fs dump` commands per process on a cleanly stopped filesystem.

**Tests.** `test_clean_stop.py`, `test_publish_refuses_after_a_clean_stop`, `PreconditionTest.CleanlyStoppedFilesystemIsRecovered`.
