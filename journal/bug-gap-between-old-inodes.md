# A snapshot between two old_inodes follows the directory's head (the stock MDS's)

**Found.** By a model, in seed 70024 of the feature workload, without damage. After later use, a directory in a snapshot had
new times, on 6 of 6 recovered copies and on none of 6 stock copies.

**Cause.** The directory had been moved below another realm. The MDS's own records have `old_inodes` for the ids 2
and 16 to 17, and none for the snapshot's id 11, so that snapshot reads the head.

**A short history,** on Ceph 16: a snapshot, a `chmod`, a second snapshot, a rename to another realm, a crash and a replay, a third snapshot, and
a `chmod`. The second snapshot then shows the head's mode, and follows each later `chmod`, with no run of nsrebuild. A recovery after that
gives the same modes as a replay. A recovery in place of the first replay leaves no gap.

**Not known.** Why the seed's stock copies did not show the later change.

**Not changed.** The attributes that the snapshot had are in no record by then, so filling the gap would only fix other wrong ones.

**Tests.** `test_snapshots_old_inode_gap.py`.
