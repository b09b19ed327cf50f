# Three kinds of lost object had no finding

**Found by** testers, all models, with `test_successor_snapshot_data.py`, `test_successor_rados_namespace.py`, and the feature seed 314101.

| How it showed | Cause | Fix |
|---|---|---|
| A head object was lost, and only an older snapshot had a clone. A newer snapshot read zeros | A whiteout counted as object 0 of every snapshot | A purge leaves a clone for each snapshot with data. One without a clone is uncertain |
| The only object of a file in a RADOS namespace was lost | The separate object with the backtrace counted as object 0 | An absent object 0 of the data is `data-uncertain` there too |
| A file with a peer's rename and no object vanished | It was taken for purged before the rename was followed | Only an empty file is. Any other goes to `lost+found/deleted`, with its new path |

**Cost.** In a RADOS namespace, a sparse file that starts with a hole can be `data-uncertain`. At first [each was, and was fenced](bug-sparse-file-in-namespace.md).

**Tests.** `test_lost_head_object_in_snapshot.py`, `test_lost_object_in_rados_namespace.py`, and the last case of `test_peer_rename_of_purged_file.py`.
