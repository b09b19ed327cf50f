# Hard links gave EIO in the mount (REC-6, K6, MOUNT-14)

**Found.** By testers, all models. A link in a healthy directory failed while a publication had rewritten its backtrace,
after `publish --subtree` if its primary was in an unpublished directory, and while a mount renamed its primary.

**Cause.** The search followed the stored backtrace once, through the old views. A backtrace and a dentry change in
separate writes.

**Fix.** Links resolve in the repaired tree. The plan's prior and planned backtraces, and those in the mount's write log,
are further candidates. Once a mount has written, a failed search repeats without the cache until two attempts read the
same backtraces.

**Other attempts.** Searching the parent's dirfrags for the inode number was rejected: it lists a whole directory for each
deleted inode.

**Cost.** A search for an inode that does not exist takes three attempts.

**Tests.** `test_mount_hard_link_view.py`, `test_mount_hard_link_race.py`,
`RepairedTreeTest.AHardLinkIsReadableWhileTheDirfragOfItsPrimaryIsLost`, and two `FileSizeTest.AHardLink*` tests that
interleave the steps.
