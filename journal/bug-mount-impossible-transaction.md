# One operation through the mount blocked the reopening for good (INPUT-16, INPUT-17)

**Found.** By a tester, a model. After `touch` under the layout of a deleted pool, or a truncation in a namespace that
OSDs reject, every later write and `recover` failed. After `echo >` into a file with a corrupt size, the replay walked
2^34 objects. A flipped pool id put data into an RBD pool.

**Cause.** A transaction was logged before it was known to be possible, and a replay had no way past it.

**Fix.** A write first requires a data pool of the filesystem (EINVAL), reads from any namespace or pool other than the
default, and refuses to truncate more than 2^20 objects (EFBIG). For the logs of 0.2.0, a replay warns and omits writes to
objects that cannot exist, drops such a creation, and limits a truncation to `max_file_size`. A log write that Ceph
refuses is no longer retried.

**Cost.** The mount cannot cut more than 4 TiB from a file of the default layout in one call; it can remove the file.

**Tests.** `test_mount_bad_values.py`, `ImpossibleTransactionTest`.
