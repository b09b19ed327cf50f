# A hard link regained its former mode if an orphan and its copy were both corrupt

**Found by** following a lead of a tester, a model, that the unlinked name would return. It did not, with or without a journal's copy.

**How it showed.** The mount removed a file's primary dentry, set mode 0600 through the remaining link, and wrote to it. After both
values were overwritten, the next job gave the file mode 0644. With the same bit flipped in both, it got the corrupt mode.

**Cause.** `scan_mount_orphans` skipped an undecodable orphan, so a journal's older inode applied. It did not check the checksum either.

**Fix.** The key of a corrupt orphan names its inode. Unless a stored dentry has the newest attributes, the inode is restricted to root,
with `attributes-lost`. A first draft did that only for a journal's copy, but a move log can hold an older one too.
The key also proves the unlink, so it is the inode's strongest claim. Without that, the unit tests saw backtraces and the move log restore
the removed names. A file without another link goes to `lost+found/deleted`.

**Cost.** The operator must restore the owner. The size and times may be older than the mount's writes.

**Tests.** `test_surviving_link_is_restricted_if_the_copy_is_corrupt_too` in `test_corrupt_orphan.py`, and `corrupt_orphan_test.cc`.
