# Ranks that resume after `down true` crash in a failover, or reject the root's dentries (open, in Ceph)

**Found by** a model, in the field case that stops two ranks with `down true`, loses a dirfrag and recovers. It passes on 0.2.0, in 2 of
2 runs. Now the recovery succeeds, and in 3 of 4 runs an MDS asserted `auth >= 0` in `MDCache.cc` at the next failover. In the fourth, rank 0
reported four dentries of the root as damaged.

**Cause.** 0.2.0 refused such a filesystem and advised `ceph fs reset`, so its ranks replayed. That advice
[damaged healthy filesystems](bug-clean-stop.md), and the ranks now resume from `stopped`.

Wrong guess: that the event in our reset journal is at fault. Stock Ceph 16.2.15, with `down true`, `down false` and no recovery, hit the same
assertion in 2 of 2 runs. A flush of the journals after the recovery avoided it, in 1 of 1.

The dentry damage needs no recovery either. The same case with `down false` in place of the damage and `recover` reported the same four
dentries in 1 of 6 runs on 16.2.15, against 2 of 6 with a recovery. The MDS logs `loaded already corrupt dentry` for each, although their
snapshot range `[2,head]` is the usual one. A shorter form of the case, which ends with the first scrub, showed no damage in 16 runs.

With 32 clusters at once, `test_publish_refuses_after_a_clean_stop` failed that way in 4 of 32 runs. Probably the rank loads the root before
it knows the last snapshot id. With `mds_go_bad_corrupt_dentry` off, 4 of 32 runs logged the same line, and all passed. The tests that
resume a stopped rank now use that setting, so they cannot show this form of the fault.

Failed attempt: lost renames in that test, to give the stale plan pending moves. The stock MDS that then served the damaged tree did not stop
in 9 of 16 runs. In the one log that was read, it had asserted `!segments.empty()`.

**Not fixed.** Both faults are Ceph's own. Reopening could flush the journals of resumed ranks, which needs a further capability, and
would not help the ranks that `max_mds` adds later.

**Test.** `test_failover_after_clean_stop.py` removes two directories and fails the rank over, which marks it damaged on Ceph 16. Its control
flushes the journal first, and passes.
