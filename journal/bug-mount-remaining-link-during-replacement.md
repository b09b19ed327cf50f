# The remaining hard link of a file gives EIO while a replacing job scans

**Found by** a tester, a model, who read [an earlier fix](bug-mount-hard-link-during-replacement.md). A random load showed it too.

**Steps.** `plan`, remove the primary dentry of a hard-linked file through the mount, and `plan --restart`. Until the new plan is
committed, the file's remaining name gives EIO. It was readable before the restart.

**Cause,** by reading. The inode is in an orphan directory of the replaced job. `Tree::search_inode` reads only the current job's
orphan directories, and none before its plan.

**Fix.** Before a plan, the search ends in the orphan directories of the replaced jobs, newest first.

**Test.** `test_mount_remaining_link_during_replacement.py`. All cases but the control fail without the fix.
