# The mount created files in a removed directory (REC-3)

**Found.** By a tester, a model. After `rm -r` of a moved directory, its old name still accepted a file, which had no path
after reopening.

**Cause.** A creation never checked that its directory was still linked.

**Fix.** It checks that under the directory's lock, and gives ENOENT. An old name of an inode that the mount has removed
gives ESTALE.

**Cost.** One dentry read per creation, usually cached.

**Tests.** `test_mount_two_names.py`, `RepairedTreeTest.NothingIsCreatedInARemovedDirectory`.
