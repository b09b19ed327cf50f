# A file read as zeros after an unfinished `cephfs-data-scan` (H1)

**Found.** By a model that ran `recover` after `scan_inodes`, with a renamed or open file. The file read as zeros, with a
false `inode-reused`. Version 0.1.0 had been right.

**Cause.** The stock tool injects dentries with btime 0 and the size of the objects. Such a copy counted as a second, larger
inode, and took the objects from the real one.

**Fix.** A copy without a btime belongs to any inode of its kind with that number. If it is the newest copy and no client has
changed it, it is reported as `attributes-lost` and kept, since the filesystem may have been in service with it.

**What else was tried.** The first fix only ignored a btime of 0 in the comparison. That left two cases: Ceph 16 injects a
symlink as a regular file, and an injected copy that sorted first hid two real inodes. Rebuilding injected attributes was
rejected: mode 0700 would lock the users out of a directory that has had 0755 for years.

**Cost.** None.

**Tests.** `InodeIdentityTest`, and `test_stock_recovery.py`, which recovers after each step of the stock procedure.
