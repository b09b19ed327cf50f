# A write of the mount hides the loss of a data object (open)

**Found by** a tester, a model. Object 0 of a file was removed after the plan, and the mount appended to the file. `publish` exited
with 0, the file began with 1,000 zeros, and the audit log was empty. Without the append the job is stale, and the next one reports
`data-missing`.

**Cause.** The mount creates the object again with its own mtime. [Its detector](bug-mount-hides-outside-write.md) ignores an
absent object, although the scan's manifest has it.

**Not fixed, and not yet tried.**

**Test.** `test_mount_hides_lost_object.py`, expected to fail.
