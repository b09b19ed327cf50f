# An MDS can abort when the job stops a rank that it has just created (open)

**Found by** testers, which are models: as the third item of K10, and again in 1 of 80 feature seeds on Ceph 16 (seed 1212035).

**How it shows.** After a recreated MDS map, the job starts and stops each missing rank. The daemon of one asserted `!segments.empty()`
0.2 s after it had begun to stop. The recovery finished.

**Cause.** A new rank is active before rank 0 has sent it the root. If that reply arrives after the stopping rank has trimmed its last journal
segment, and before its next tick, the rank fetches a dirfrag and marks it dirty. That race is in the stock MDS.

**Not fixed.** The MDS map is the same whether or not the rank has the root, and librados cannot ask the daemon. A later stop would let clients
create files on a rank whose inode table is not yet restored.

**Test.** `test_no_mds_aborts_if_a_registered_rank_gets_the_root_while_it_stops` pauses rank 0 until that trim, and is expected to fail. It passes if the reply
misses the 5 s until the next tick. Four ranks with a removed snapshot did not show the abort, nor did random delays of the messages between two ranks,
in one run each.
