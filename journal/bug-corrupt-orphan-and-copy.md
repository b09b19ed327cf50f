# A hard link regains its former mode if an orphan and its copy are both corrupt (open)

**Found by** following a lead of a tester, a model, that the unlinked name would return. It did not, with or without a journal's copy.

**Steps.** Through the mount, remove a file's primary dentry, set mode 0600 through the remaining link, and write to it. After both
values are overwritten, the next job gives the file mode 0644. With the same bit flipped in both, it gets the corrupt mode.

**Cause.** `scan_mount_orphans` skips an undecodable orphan, so a journal's older inode applies. It does not check the checksum either.

**Not fixed.** The key of a corrupt orphan names its inode, so the journal's copy could be restricted to root, with `attributes-lost`.

**Test.** `test_surviving_link_is_restricted_if_the_copy_is_corrupt_too` in `test_corrupt_orphan.py`, which is expected to fail.
