# A timed-out chmod of the root takes effect after the mount has shown the former mode

**Found by** a tester, a model, who read [an earlier fix](bug-mount-pending-transaction.md).

**Steps.** The OSD is down for 30 s during `chmod 777` of the mount's root, which fails with EIO. Once the OSD is back, `stat` shows 755. After
reopening, the mode is 777. A subdirectory shows its final mode at once.

**Cause,** by reading. `DirectoryReader::read_base_inode` does not complete pending transactions, as `find_dentry` does.

**Fix.** It completes a pending change of the base inode before and after it reads. A pending change of the root's entries does not block it.

**Test.** `test_mount_root_chmod_timeout.py`.
