# 4,096 empty objects stopped every recovery (INPUT-5)

**Found.** By a tester, a model, with a key for one RADOS namespace. The objects had inode numbers 2^28 apart, and `recover`
exited with 3.

**Cause.** Each number marks its block as used, and the plan needed one free range of 2^28 numbers for the mount. The next
recovery would also have called the table unreadable, for lack of a range of 2^30.

**Fix.** A reservation takes the longest free range if none is long enough, and a table is judged by its sum of free numbers.

**Cost.** After such objects, the mount can create fewer than 2^28 inodes. A million objects, one in each block, would still
exhaust the table.

**Tests.** `test_scattered_empty_objects_do_not_stop_the_recovery`.
