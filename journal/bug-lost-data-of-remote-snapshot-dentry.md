# A deleted file read as zeros in its snapshot, with no finding

**Found by** the feature workload, seed 83182 on Ceph 16. A file was unlinked just before the crash, and its only object was lost. Its
snapshot had the right size and zeros, and the audit log had only `deleted` and `backtrace-missing`.

**Cause.** A file without any object counted as having had data only if a primary snapshot dentry recorded a size. A remote one records
none, since it reads the stray's attributes. The check of the head skips deleted files.

**Fix.** The sizes of the inode and of its `old_inodes` count too, so the snapshots get `data-uncertain`.

**Cost.** A deleted file that is one hole, and whose backtrace is not written yet, gets that finding too, as it does with a primary dentry.

**Tests.** `SnapshotLostDataTest`. The seed's image failed before the fix, and passes with it.
