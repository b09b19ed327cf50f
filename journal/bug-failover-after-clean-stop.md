# A failover crashes after the recovery of a cleanly stopped filesystem (open)

**Found by** a model, in the field case that stops two ranks with `down true`, loses a dirfrag and recovers. It passes on 0.2.0, in 2 of
2 runs. Now the recovery succeeds, and in 3 of 4 runs an MDS asserted `auth >= 0` in `MDCache.cc` at the next failover. In the fourth, rank 0
reported four dentries of the root as damaged.

**Cause, in part.** 0.2.0 refused such a filesystem and advised `ceph fs reset`, so its ranks replayed. That advice
[damaged healthy filesystems](bug-clean-stop.md), and the ranks now resume from `stopped`.

Wrong guess: that the event in our reset journal is at fault. Stock Ceph 16.2.15, with `down true`, `down false` and no recovery, hit the same
assertion in 2 of 2 runs. A flush of the journals after the recovery avoided it, in 1 of 1. The dentry damage has no stock control.

**Not fixed, and not yet tried.** Reopening could flush the journals of resumed ranks, which needs a further capability. There is no test in the suite yet.
