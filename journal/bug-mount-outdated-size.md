# A lookup or an open that overlapped a write kept the old size (MOUNT-2, MOUNT-4)

**Found.** By a tester, a model. A `stat` during `close` made the next append overwrite acknowledged data. A file that was
opened during `truncate(2)` read short.

**Cause.** A lookup read the dentry first and asked for the open file afterwards, so it missed a flush in between. A
truncation of a closed file bypassed the state that an open then created.

**Fix.** A lookup resolves the name, and only then reads the attributes, from the open file if there is one. Every change
of a regular file goes through that shared state.

**Cost.** A second, cached dentry read per lookup.

**Tests.** `test_mount_append_race.py`, `test_mount_truncate_race.py`; without a race,
`FileSizeTest.ALookupThatOverlapsACloseHasTheFlushedSize` and `AFileThatIsOpenedDuringATruncationGetsItsSize`.
