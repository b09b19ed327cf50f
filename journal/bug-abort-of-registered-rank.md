# An MDS can abort when the job stops a rank that it has just created (open)

**Found by** testers, which are models: as the third item of K10, and again in 1 of 80 feature seeds on Ceph 16 (seed 1212035).

**How it shows.** After a recreated MDS map, the job starts and stops each missing rank. The daemon of one asserted `!segments.empty()`
0.2 s after it had begun to stop. The recovery finished.

**Cause.** By its stack trace, a dirfrag fetch completed after the stopping rank had trimmed its last journal segment, and marked the
dirfrag dirty. That race is in the stock MDS.

**Not fixed, and not tried.** A later stop would let clients create files on a rank whose inode table is not yet restored.

**No test.** One repetition from the seed's crash image passed.
