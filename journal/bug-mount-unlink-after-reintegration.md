# A file that the mount deleted returns in lost+found after `--restart`

**Found by** a tester, a model, with random operations by `ceph-fuse` and the mount in turn. No object was damaged.

**Steps.** Unlink the primary name of a hard-linked file, let the MDS reintegrate the stray, and crash it. Plan, publish, delete the file through
the mount, and run `recover --restart`. Two of 20 such files returned in `lost+found/unlinked`.

**Cause,** from the audit log. The new job takes the mount's orphan for a claim to a stray name. If the MDS had used the same stray directory, the
journal has a null dentry for that name, whose higher version cancels the claim.

**Fix.** An orphan is later than the journals, so its claim gets the newest version of the stray name.

**Test.** `test_mount_unlink_after_reintegration.py`. Its case `journaled` depends on the stray directory and the versions that the MDS selects.
