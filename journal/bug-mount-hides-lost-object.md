# A write of the mount hides the loss of a data object

**Found by** a tester, a model. Object 0 of a file was removed after the plan, and the mount appended to the file. `publish` exited
with 0, the file began with 1,000 zeros, and the audit log was empty. Without the append the job is stale, and the next one reports
`data-missing`.

**Cause.** The mount creates the object again with its own mtime. [Its detector](bug-mount-hides-outside-write.md) ignores an
absent object, although the scan's manifest has it.

**Fix.** Before the mount creates an object of an earlier file, it looks it up in the manifest. If it is there, the job becomes
stale and the write fails with EIO. The first attempt let the write through, and the next job then took the loss for a hole.

The same tester found that, after any write of the mount, the removal of any later data object was taken for a truncation. A
truncation now records the inode and the first index that it removes, and only those removals are accepted.

**Cost.** One lookup in the manifest for each such object, and one key of the control object for each truncation that removes
objects. A job whose mount removed objects before these keys existed is stale once.

**Test.** `test_mount_hides_lost_object.py`.
