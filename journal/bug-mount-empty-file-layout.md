# An empty file of the mount refused a layout after reopening

**Found.** By a tester, a model, as a regression of [bug-mount-size-before-data.md](bug-mount-size-before-data.md).
`setfattr` gave ENOTEMPTY.

**Cause.** New files had `truncate_seq` 2, to save a transaction. The MDS takes that for a file that has had data.

**Fix.** The sequence rises at the first write, as for any file.

**Cost.** One more transaction per new file with data.

**Tests.** `test_mount_empty_file_layout.py`.
