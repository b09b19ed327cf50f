# A removed hard link returns, although a journal has its removal (open)

**Found by** the feature workload, seed 83016 on Ceph 16. A hard link was renamed between ranks, its new directory moved to another rank, and
that rank journaled the removal of the name. With the leader's journal damaged and the dirfrag lost, the name returned as `link-restored`.

**Cause.** `assign_versions` gives a peer's rename a version above every other claim to its destination, unless the stored dirfrag has a
later mtime. That includes null dentries, whose time the evidence does not have. After a split, a stored dirfrag may have no mtime either.

**Not fixed, and not tried.** `JournalNull` could get the mtime of its lump, which would then count like that of the stored dirfrag. From
the code, a later journaled dentry of another inode loses in the same way; that was not tested.

**Test.** `test_removed_peer_link.py`, expected to fail.
