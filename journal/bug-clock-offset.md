# The clocks of clients and of the mount change the result

**Found by** a tester, a model, who ran existing tests with the CephFS client's clock 10 minutes ahead or behind. With one
client ahead, a deleted directory kept the name that [a peer's rename](name-collisions.md) had taken. With it behind, a
lost file took the name of [a later one](name-collisions.md). If the mount's clock is behind a former client's,
reopening discards a directory's mtime that was set through the mount. Offsets between agents changed nothing.

**Cause.** These rules order two events by times from different hosts. The settlement takes a `dirstat` mtime above the
inode's ctime for a later change.

**Fixed for the mount.** A change to the entries replaces a directory's mtime only if it is also later than `dirstat.mtime`,
which the mount [raises](bug-mount-explicit-directory-mtime.md) when it stores the inode.

**Fixed for a peer's rename.** Its rollback record has the mtime of the destination's dirfrag before the rename. A stored dirfrag with no later
mtime precedes the rename, whatever the stamp says. Requiring an equal mtime failed, since the `rmdir` before the rename was not stored. If a second
client with a slower clock replaces the renamed inode, that inode can now take the name back.

**Fixed for a backtrace against a dentry.** The [version of the directory's inode](name-collisions.md) now orders them.

**Tests.** `test_clock_offset.py`, and `PeerUpdateTest.*ClockIsAhead*`.
