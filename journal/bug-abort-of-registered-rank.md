# An MDS can abort when the job stops a rank that it has just created (narrowed)

**Found by** testers, which are models: as the third item of K10, and again in 1 of 80 feature seeds on Ceph 16 (seed 1212035). CI then failed
with that assertion in `test_snapshots_on_three_ranks[2]` on Ceph 18. Its seeds 1 and 2 lose the MDS map.

**How it shows.** After a recreated MDS map, the job starts and stops each missing rank. The daemon of one asserted `!segments.empty()`
0.2 s after it had begun to stop. The recovery finished.

**Cause.** A new rank is active before rank 0 has sent it the root. If that reply arrives after the stopping rank has trimmed its last journal
segment, and before its next tick, the rank fetches a dirfrag. If a snapshot was ever removed, it marks the dirfrag dirty, which needs a segment.
That race is in the stock MDS. The reply is late if the two ranks connect to each other at the same instant: both connections can fail, and Ceph
retries after 0.2 s. The job lowered `max_mds` while the rank was still being created, so the stop began about 0.05 s after it was active.

**Fix.** `max_mds` is lowered only once the rank has been active for 2 s, which covers three retries. A resumed job waits too. The earlier objection,
that clients could create files on the rank meanwhile, has been obsolete since [rank 0 is read-only](bug-interrupted-rank-registration.md).

| Also considered, and not built | Why not |
|---|---|
| Wait for evidence that the rank has the root | It then changes no object and nothing in the MDS map, and librados cannot ask the daemon |
| Fail the rank, and stop its successor, which needs no reply | From memory of Ceph's source, the successor fetches its stray directories once it is active, so it would need a delay too |
| Never stop the rank | The operator's `max_mds` would stay raised, and the inode table could be written only after another `fs fail` |

**Measured**, in recoveries of three ranks with a removed snapshot, `mds_tick_interval` 0.1 and a loaded host. The injected delay is
`ms_inject_delay_max` 0.2 for every message of an MDS.

| Recoveries with this assertion | Before | After |
|---|---|---|
| Ceph 16, no injected delay | 1 of 200 | not run |
| Ceph 18, no injected delay | not run | 0 of 56 |
| Ceph 18, injected delay | 9 of the 19 that ended | 0 of 32 |

The test that failed in CI passed in 9 of 9 runs on Ceph 18 before, and in 15 of 15 after.

**Cost.** 2 s for each missing rank, during which the filesystem is read-only.

**A limit, and no loss:** the filesystem is read-only meanwhile, so the rank has no client update, and another daemon takes it. The abort remains possible if rank 0 does not answer for those 2 s. The injected delay also showed a second stock abort on Ceph 18,
in 6 of 19 recoveries before and 1 of 32 after. Rank 0 throws `std::out_of_range` in `is_stale_message` if it dispatches the stopping rank's
`cache_expire` after the MDS map in which that rank has stopped. That needs a delay of one `mds_tick_interval`, 5 s by default, between two steps of the
MDS, so the job cannot prevent it. Without injected delay, `cache_expire` came first by at least 0.1 s in all of 647 stops.

**Tests.** Both tests of `RankStartDelayTest` failed before. A test that paused rank 0 until the trim and expected no abort was a race that could not fail.
`test_job_survives_the_crash_of_a_registered_rank_while_it_stops` replaces it. It kills the daemon at that point, and the job must finish with the right tree.
