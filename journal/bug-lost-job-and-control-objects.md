# A job that had lost both its job object and its control object was ignored

**Found by** a tester, a model. After a partial publication and writes through the mount, the next job's tree had 24 differences.

**Cause.** [The earlier fixes](bug-lost-mount-state.md) recreate one of the two objects from the other. A job with neither counted as deleted.

**Fix.** A deletion removes the job object last. So if the repair is unfinished, and the move log or an orphan directory exists, both
objects are recreated.

The directories that the mount changed are found by the scan's baseline, which was in the job object. Without it,
a journaled unlink of a name outranked the file that the mount had since created under that name, which went to `lost+found/unlinked`.
Such a job's directories are now those with the mount's mtime and unaccounted statistics. The mtime alone would include those of an earlier
incident's mount, and bring back a name that an MDS has unlinked since.

**Limit.** By reading, they are not found if both objects are lost after reopening has settled the statistics and before it resets the journals.

**Cost.** In an unfinished repair, `plan` and `recover` probe 4,224 objects for each deleted job since the last finished one.

**Test.** `test_lost_job_and_control_objects.py`.
