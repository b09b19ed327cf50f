# An undamaged crash makes the snapshot of a new sparse file uncertain (open)

**Found by** a model, in the findings of undamaged crashes.

**Cause.** The file has a size and no object 0, and the journal has its first backtrace write pending. It gets `data-uncertain`, which
`report_losses` passes on to each of its snapshots.

**Why it is open.** These histories leave the same inode and no object:

1. A client extends a new file with `truncate`.
2. It writes the file, and the object is lost.

Without the finding, the second file would silently read as zeros. The tree is that of replay in both.

**Test.** `test_snapshot_of_unwritten_file.py`, whose `sparse` case is expected to fail.
