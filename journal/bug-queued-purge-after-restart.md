# A replacement reverted the mount's rename and unlink of a file in a purge queue

**Found by** a tester, a model. After a crash without damage, two files of the purge queue were published in `lost+found/deleted`. The mount
renamed one and unlinked the other. After `recover --restart`, both were in a new bucket, under new names.

**Cause.** The purge queues are reset only at reopening, so the successor reads the items again, and sets `is_deleted`. In
`src/merge/resolve.cc`, that outranks both the published dentry and `is_unlinked_by_mount`.

**Fix.** If a job's mount has written and no MDS has run, the successor ignores the deletion of each inode with that job's finding `deleted`
whose planned or a later version is stored, or which the mount has unlinked. That is the evidence after a reopening.

**Cost.** One pass over the replaced job's audit log. If that is unreadable, the files return in a new bucket.

**Tests.** `test_queued_purge_after_restart.py`. It includes unpublished files, which must still count as deleted.
