# A snapshot lacked a file whose clone survived, and had no finding

**Found.** By a tester, a model. A file was created on rank 1, snapshotted from rank 0, and deleted or overwritten. After the
loss of rank 1's journal it was absent from the snapshot, and after a deletion no finding mentioned the inode.

**Cause.** The clone had no backtrace, and only snapshots with an entry for an inode were marked.

**Fix.** After a journal loss, the planner reads the snap sets of a file that no record names. Each snapshot that has a
nonempty clone of it is `snapshot-uncertain`, and `snapshot-entry-inferred` gives the inode. It is not called incomplete,
since the clones of a file with hard links list unrelated snapshots too.

**Not fixed.** The file does not return, since its name and directory are lost.

**Cost.** One read for each object of such a file.

**Tests.** `test_clones_without_a_name.py`.
