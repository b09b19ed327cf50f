# A lost object 0 was taken for a hole (J1)

**Found.** By a model. Object 0 of a file was lost, and `cephfs-data-scan scan_extents` then ran. 4 MiB were gone, and the
only finding was `backtrace-missing`.

**Cause.** That command writes its results to xattrs of object 0, and so recreates a lost one empty.

**Fix.** No client or MDS leaves an object with no data, no backtrace and no `truncate_seq`, so it counts as absent. Without
the last condition, a new file that was truncated to 0 and written at a later offset would be reported.

**Cost.** None.

**Tests.** `RecreatedFirstObject*`, `FirstObjectThatATruncationEmptiedIsAHole`, and
`test_first_object_that_the_stock_scan_recreated_is_reported_as_lost`.

**Regression.** A tester, a model, removed the backtrace of a file that starts with a hole, and got a false `data-missing`. The
evidence now records that the MDS's empty object 0 still has its `layout` xattr, which a recreated one lacks. See
`test_sparse_file_without_backtrace.py`.
