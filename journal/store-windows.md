# Windows per OSD, and the work outside stages

**Problem.** One read window and one write window covered all OSDs of a process. On 296 simulated hosts they stayed at their
floor of 2 in most long stages, and on 296 real hosts `--target-latency 0` saved 14%. Results were taken in order, so one slow
operation stopped the refill, and a batch had one result for all its requests. Besides, 34 of 323 simulated seconds on 996 hosts
were outside any stage, and on one machine more than half of a small recovery was.

## The queue

`OperationQueue` serves batches and single requests alike, on librados and in both simulations.

| Question | Choice | Rejected |
|---|---|---|
| What a window counts | One queue's operations at one OSD. Its size is shared by the process. | All threads' operations: a batch on a dead OSD would block the lease renewal behind it |
| The total in flight | 256, without those that have had no reply for 1 s | No total: 1,000 windows would put a whole batch into the messenger, in front of the heartbeats. A plain total: one dead OSD takes every slot |
| What is congestion | A reply after the target latency | Operations that were sent before the first reply on a connection that was idle for 5 s; class calls; transfers above 256 KiB |
| How a thread learns of a completion | It sets a librados callback on the operation in the middle of those in flight, and checks all of them when it wakes, or after 25 ms | Blocking on one completion: librados has no timed wait, and no wait for any of several. A callback on each: see below |
| Which OSD is suspect | One that left an operation unanswered for 1 s, or for 100 ms before its cancellation; until its next reply, or for 30 s | Only after 1 s: a hedged read cancels its loser at 200 ms, so each read would pay the delay again |
| A write whose caller's timeout ends | Cancelled in librados, like one that times out there. An object's writes always use one connection, so a later one stays later. | |

`read-evidence --threads 2` on real Ceph, with 60,000 objects and 4 OSDs. Medians of four alternating runs on an overloaded machine, whose
wall times (5.5 to 6.1 s) did not differ:

| Client | CPU seconds | Voluntary context switches |
|---|---|---|
| 0.2.0: results in order, no callback | 2.30 | 9,300 |
| A callback for each operation | 2.74 | 45,400 |
| A callback only where the thread sleeps | 2.35 | 10,900 |

Wrong guess: that windows per OSD would by themselves be a large gain. On 296 simulated hosts the command took 77.7 s with them, and about
79 s a few commits earlier. The stages that they had slowed most had been redesigned by then, and a saturated host makes all of its OSDs look slow.

The windows still cost time where the job itself saturates the OSDs. On 24 simulated hosts, `write_objects` takes 15.7 s with the default
target latency and 13.2 s without one, whose median latency is 524 ms instead of 82. Throttled hosts fall behind, and others take their
tasks and write remotely: 41,000 remote operations instead of 8,600. Halving a window only when most recent replies are slow changed
nothing (15.8 s), and was dropped. The default stays, because the cluster may serve other pools.

The rate limit for class calls was wrong: each call paid for the previous call of its task, so a PG that needs one call paid
nothing, and `--max-ops 600` read 25,000 objects in 0.2 s. The caller now pays after each call.

## Connections

Eight librados instances with a connection to each of 7,680 OSDs are 61,440 sockets, against a default soft limit of 1,024. The
process raises the limit. Above 512 possible connections, it also reads from each OSD through one instance, and writes through the
first. Writes cannot follow the placement, because their order needs a choice that never changes. That mode has not run on a
cluster of that size.

## Replica reads

[many-hosts.md](many-hosts.md) proposed to read a run from its replica when the primary is slow. Measured once on Ceph 16.2.15, with
4 OSDs, 2 replicas and a heartbeat grace of 20 s: one OSD was stopped with SIGSTOP, and a client on the other OSD's host read twice a
second. The table has the seconds after the stop for which reads were still answered.

| Stopped OSD | Object | Plain read | `LOCALIZE_READS` | Answered again after |
|---|---|---|---|---|
| Primary | Followed by 6 writes to its PG | 0 | 5.0 | 24.1 |
| Primary | The PG's latest write | 0 | 0 | 24.1 |
| Replica | Either | 13.5 | 13.5 | 26.4 |

A replica serves only until its read lease ends, and never the object that was just written, which a run usually is. So the flag is not
used. A second copy under a name with other OSDs works throughout, and `store/hedging.h` reads the first of such copies.

## Outside stages

| Cost | Change | Gain by itself |
|---|---|---|
| `osdmaptool` ran 12 times in one recovery, at 36 ms or more | One run for all pools of a small cluster, reused within the epoch, or for 2 s while pools and OSDs are unchanged, if only speed depends on it. The run after the state pool's creation overlaps its peering. | 12 runs become 2, of which one is hidden |
| Seven more librados instances connected before the first command, and shut down in series | They connect in the background, and shut down together | About 120 ms and 30 ms were on the critical path of a loaded machine |

Wrong guess: that the OSD map's epoch is a good enough key. The state pool's peering raised it at once, so the early run of `osdmaptool` was
wasted, and delayed the next.

A comparison of primaries must not use such a result: a PG can change its primary, or peer, while the counts of OSDs stay the same. So
`list_pg_placements` reuses a result only within its epoch, and `list_recent_pg_placements` is the one that may be 2 s old.

## Wrappers

A wrapper's queue runs synchronously through the wrapper's own methods, unless it asks for its target's queue. So a wrapper that
forgets queues is slow, and never bypassed. `LateObjectRemover` records a queued write when it ends. Recorded at its start, a write
was forgotten by the next read of the control record, although the job's deletion could still precede it.

## A crash at exit

A command that was stopped for 3 s crashed at its exit, in librados's `Objecter::_linger_cancel`, whose session was null. A notification
had completed during the shutdown. The client waited 2 s for pending notifications, and the likely cause is that this deadline passed while
the process was stopped. It now counts short waits, and a client whose notification is still pending is never shut down. The first guess, a late
completion of a hedged operation, was wrong.
