# The remaining hard link of a file gives EIO while a replacing job scans (open)

**Found by** a tester, a model, who read [an earlier fix](bug-mount-hard-link-during-replacement.md). A random load showed it too.

**Steps.** `plan`, remove the primary dentry of a hard-linked file through the mount, and `plan --restart`. Until the new plan is
committed, the file's remaining name gives EIO. It was readable before the restart.

**Cause,** by reading. The inode is in an orphan directory of the replaced job. `Tree::search_inode` reads only the current job's
orphan directories, and none before its plan.

**Fix.** None yet.

**Test.** `test_mount_remaining_link_during_replacement.py`, whose case `primary-removed` is expected to fail.
