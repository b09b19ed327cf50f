# After a takeover, the kernel still has a file's former size

**Found by** a tester, a model. A second mount took the lease and appended with `pwritev2(RWF_APPEND)`. That overwrote the
first mount's synced append. After an `O_APPEND` write the stored bytes are right, but a `pread` on the same descriptor
returned the new bytes at the offset of the first mount's, and `lseek` an offset that was too low.

**Cause.** [The first fix](bug-mount-append-after-takeover.md) moves the write, and leaves the kernel's size and pages as they
were. FUSE does not pass `RWF_APPEND` on.

**Fix.** After a takeover, an open for writing fails with ESTALE unless the inode was looked up under the lease. The kernel then
repeats the lookup and the open, so the program sees no error. That also covers a name that the previous holder has removed.

**Cost.** One more lookup for each such inode.

**Test.** `test_mount_lease_takeover.py`.
