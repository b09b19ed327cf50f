# A path-restricted client gets EACCES for a hard link after an unlink through the mount (open)

**Found by** a tester, a model, on Ceph 16 and 18. The mount removed the primary dentry of a hard-linked file. After reopening, a client
with a key from `ceph fs authorize cephfs client.user /project rw` got EACCES for `open` or `unlink` of the remaining name. An `open` 2 s
later succeeded. After an unlink by a stock client, the first call succeeds.

**Cause,** by reading. An MDS checks a stray inode's `stray_prior_path` against the key's path. `TreeWriter::drop_link` does not set that
field, and `Settlement::move_to_stray_directory` stores the inode without it.

**Fix.** None yet.

**Test.** `test_mount_unlink_with_restricted_client.py`, whose case `mount` is expected to fail. It failed in every run, but would pass
if the MDS reintegrated the stray first.
