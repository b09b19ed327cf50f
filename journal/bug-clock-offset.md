# The clocks of clients and of the mount change the result (open)

**Found by** a tester, a model, who ran existing tests with the CephFS client's clock 10 minutes ahead or behind. With one
client ahead, a deleted directory kept the name that [a peer's rename](bug-peer-rename-collision.md) had taken. With it behind, a
lost file took the name of [a later one](bug-entries-created-after-loss.md). If the mount's clock is behind a former client's,
reopening discards a directory's mtime that was set through the mount. Offsets between agents changed nothing.

**Cause.** These rules order two events by times from different hosts. The settlement takes a `dirstat` mtime above the
inode's ctime for a later change.

**Fixed for the mount.** A change to the entries replaces a directory's mtime only if it is also later than `dirstat.mtime`,
which the mount [raises](bug-mount-explicit-directory-mtime.md) when it stores the inode.

**The other rules are not fixed, and not yet tried.**

**Tests.** `test_clock_offset.py`, whose rename is expected to fail.
