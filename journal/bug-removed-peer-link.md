# A removed hard link returns, although a journal has its removal

**Found by** the feature workload, seed 83016 on Ceph 16. A hard link was renamed between ranks, its new directory moved to another rank, and
that rank journaled the removal of the name. With the leader's journal damaged and the dirfrag lost, the name returned as `link-restored`.

**Cause.** `assign_versions` gives a peer's rename a version above every other claim to its destination, unless the stored dirfrag has a
later mtime. That includes null dentries, whose time the evidence does not have. After a split, a stored dirfrag may have no mtime either.

**Fix.** Each journaled null or dirty dentry carries the mtime of its dirfrag in that event. A peer's rename loses to one that is later than
its stamp. An equal time does not count, since a kernel client's coarse clock gives an unlink and the following rename the same stamp.

**Cost.** One appended field in each such record. The order depends on the clients' clocks, like that against a stored dirfrag.

**Test.** `test_removed_peer_link.py`. Its `removed-earlier` case is the history in which the rule must not apply.
