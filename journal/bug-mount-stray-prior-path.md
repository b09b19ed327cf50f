# A path-restricted client gets EACCES for a hard link after an unlink through the mount

**Found by** a tester, a model, on Ceph 16 and 18. The mount removed the primary dentry of a hard-linked file. After reopening, a client
with a key from `ceph fs authorize cephfs client.user /project rw` got EACCES for `open` or `unlink` of the remaining name. An `open` 2 s
later succeeded. After an unlink by a stock client, the first call succeeds.

**Cause.** An MDS checks a stray inode's `stray_prior_path` against the key's path. `TreeWriter::drop_link` did not set that field.

**Fix.** It sets the field for each removed or replaced name, as an MDS does. It reads the ancestors' names again, because a cached
path can be older than a rename.

**Wrong guess.** The planner clears the field too. That is harmless, because it moves such an inode to one of its remaining names.

**Test.** `test_mount_unlink_with_restricted_client.py`. Its cases `mount`, `mount-rename` and `mount-renamed-ancestor` fail without the fix.
