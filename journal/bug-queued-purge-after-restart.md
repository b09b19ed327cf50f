# A replacement reverts the mount's rename and unlink of a file in a purge queue (open)

**Found by** a tester, a model. After a crash without damage, two files of the purge queue were published in `lost+found/deleted`. The mount
renamed one and unlinked the other. After `recover --restart`, both were in a new bucket, under new names.

**Cause.** The purge queues are reset only at reopening, so the successor reads the items again, and sets `is_deleted`. In
`src/merge/resolve.cc`, that outranks both the published dentry and `is_unlinked_by_mount`.

**Not fixed, and not yet tried.**

**Test.** `test_queued_purge_after_restart.py`, which is expected to fail except for its control.
