# A job that had lost both its job object and its control object was ignored (partly open)

**Found by** a tester, a model. After a partial publication and writes through the mount, the next job's tree had 24 differences.

**Cause.** [The earlier fixes](bug-lost-mount-state.md) recreate one of the two objects from the other. A job with neither counted as deleted.

**Fix.** A deletion removes the job object last. So if the repair is unfinished, and the move log or an orphan directory exists, both
objects are recreated.

**What remains.** The directories that the mount changed are found by the scan's baseline, which was in the job object. Without it,
a journaled unlink of a name outranks the file that the mount has since created under that name, which goes to `lost+found/unlinked`.
Untried: take a dirfrag with the mount's mtime and unaccounted statistics for a changed one.

**Cost.** In an unfinished repair, `plan` and `recover` probe 4,224 objects for each deleted job since the last finished one.

**Test.** `test_lost_job_and_control_objects.py`, of which the comparison of the whole tree is expected to fail.
