# Ranks that resume after `down true` crash in a failover, or reject the root's dentries

**Found by** a model, in the field case that stops two ranks with `down true`, loses a dirfrag and recovers. It passes on 0.2.0, in 2 of
2 runs. Then the recovery succeeded, and in 3 of 4 runs an MDS asserted `auth >= 0` in `MDCache.cc` at the next failover. In the fourth, rank 0
reported four dentries of the root as damaged.

**Cause.** 0.2.0 refused such a filesystem and advised `ceph fs reset`, so its ranks replayed. That advice
[damaged healthy filesystems](bug-clean-stop.md), and the ranks then resumed from `stopped`.

Wrong guess: that the event in our reset journal is at fault. Stock Ceph 16.2.15, with `down true`, `down false` and no recovery, hit the same
assertion in 2 of 2 runs. A flush of the journals after the recovery avoided it, in 1 of 1.

The dentry damage needs no recovery either. The same case with `down false` in place of the damage and `recover` reported the same four
dentries in 1 of 6 runs on 16.2.15, against 2 of 6 with a recovery. The MDS logs `loaded already corrupt dentry` for each, although their
snapshot range `[2,head]` is the usual one. A shorter form of the case, which ends with the first scrub, showed no damage in 16 runs.

With 32 clusters at once, `test_publish_refuses_after_a_clean_stop` failed that way in 4 of 32 runs. Probably the rank loads the root before
it knows the last snapshot id. With `mds_go_bad_corrupt_dentry` off, 4 of 32 runs logged the same line, and all passed. The tests that
resume a stopped rank without a recovery use that setting.

Failed attempt: lost renames in that test, to give the stale plan pending moves. The stock MDS that then served the damaged tree did not stop
in 9 of 16 runs. In the one log that was read, it had asserted `!segments.empty()`.

Both faults are in Ceph's start of a stopped rank 0. By reading, it skips its journal, and begins a segment before it has opened the
root, so that segment's subtree map is empty. A rank that replays has neither fault.

**Fix.** Before it releases the interlock, the job makes rank 0 a failed rank. It blocklists the standby that the monitors will choose, and
lets it take the rank. That daemon restarts at its first read, and its successor replays. If any other daemon takes the rank first, the
interlock stops it, with the same result.

| Also considered | Why not |
|---|---|
| Only the interlock | Built. The failover worked, but every such recovery marked rank 0 damaged and logged an error, which fails the field case |
| `ceph fs reset` | It discards `max_file_size`, the flags and the mirror peers, and the runbook's keys lack it |
| `flush journal` after the start | librados cannot send MDS commands, and the rejected dentries remain |
| Patch the subtree map after the start | Clients could use the rank that has rejected dentries |

**Cost.** One standby restarts. The key needs `mds fail`.

**A limit, and no loss.** After `undo` or `verify`, the operator's `down false` is stock Ceph's start, with its faults. The fix cannot apply there: a rank that
replays the restored empty journal [is marked damaged](bug-undo-after-clean-stop.md), and neither command may leave another journal.
A test of that failover was a race that could not fail, and showed only Ceph's fault. No job causes or worsens it: `undo` leaves the pools and ranks as they were,
and now advises the flush. `test_rank_that_the_operator_resumes_as_undo_advises_survives_a_failover` asserts both, and runs that advice. Stock Ceph 18.2.7, with no job, marked rank 0 damaged
in that failover in 2 of 2 runs, and in 0 of 2 after a flush.

**Tests.** `test_failover_after_clean_stop.py`, whose `unflushed` case failed before. It and `test_publish_refuses_after_a_clean_stop` now
leave `mds_go_bad_corrupt_dentry` on. The field case passes again.
