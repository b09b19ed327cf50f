# Who commits, and how messages travel

**Problem.** A job has about 20 stages, several tiny, and up to 1,000 workers. A barrier should cost milliseconds,
and nothing may grow with agents times tasks.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Workers claim and commit tasks by their own conditional writes | One replicated write per task, and idle workers must read the task table to steal: agents times tasks. Splitting a range needs a protocol between two workers. |
| The coordinator decides, through polled objects | A barrier costs a poll interval, or polling costs thousands of reads per second. |
| The coordinator decides; messages are notifications, with polled objects as the fallback | Chosen. |

Workers then need no fencing, because their runs have fresh names and count only once logged. Commits are grouped
into the lease renewal, so a stage costs one replicated write on its critical path. Messages carry the sender's
whole state, so loss and reordering need no handling. On real Ceph (one host, 4 OSDs), one-task stages took 7 to
10 ms, with 1 to 6 ms between stages.

**Splitting.** Shortening a running attempt's range is unsafe: a task may be past the new limit before its next
checkpoint. So the attempt commits and ends, and the rest is split. That costs one more run per split.

**Recomputation** has no lineage graph. The damaged run's commit is revoked, and the driver runs again from its
start. It skips complete stages and finds the hole. Merge stages are named by their input run ids, so a merge of a
revoked run stops applying by itself.

**Takeover** at first cancelled the running attempts, which lost up to 7 s of work on top of the 5 s timeout. It now
adopts them: see [failure at the peak](failure-at-the-peak.md).

## Concurrent stages

The journals were read by 9 tasks while 1,983 threads were idle, because a driver could run only one stage.

| Option | Why not |
|---|---|
| A graph of stages, declared beforehand | Most stages take parameters from earlier results, and some run only if a counter says so. |
| `run_stage` returns a future | A branch of several stages, with a merge before each, would need callbacks. And a stage would see whichever other stages had ended, which differs after a takeover. |
| Branches as coroutines on the driver's thread | A monitor command or a blocked read in one branch would stop the scheduler for all. |
| Branches as threads, with fork and join, and one scheduler thread | Chosen. |

A branch sees its parent's stages at the fork and its own; the parent sees them after the join. So each stage's input is a function
of the driver's code, although the log's order is not. A branch's exception is thrown in its parent only, whose unwinding cancels
the others. One error for the whole run was the first idea, but the driver catches a stage's error to look for outside writes,
and then runs more stages.

A scan's attempt holds its thread for the whole stage, so a stage that starts later would get none. An extra thread per agent
would break the memory limit. Instead a stage with at most half as many tasks as there are threads asks that many attempts to yield.
Two large stages do not preempt each other: that would double their runs and gain nothing.

## Cheap barriers

A stage on N agents cost the coordinator 2N notifications, each to another OSD: one to assign, and one to confirm the commit. On the
simulated one-core hosts a message takes 0.25 ms at each end, and 1 ms more and 30 ms of delay to an idle peer.

| Change | Effect |
|---|---|
| Agents also watch one of 32 group mailboxes, whose OSD fans a notification out | At most 32 messages per stage, always to the same OSDs. A descriptor of up to 128 KiB travels with them, once per group. |
| A confirmation waits 750 ms for the next assignment | Usually no message at all |
| No wait for the log before the seal | One replicated write less per barrier, and a dead OSD under `job` no longer stops those stages |
| The coordinator's own worker is called directly | A stage without agents waits for no store operation. It took two notifications and a write. |

Together, simulated on 296 hosts before the shuffle was changed: 108.4 s became 100.3 s, and the coordinator's operations 90,945 became 43,881.
They were not measured apart. A test bounds a stage on 1,000 agents at 50 operations of the coordinator.

Only group mailboxes were considered too. But a yield request for one agent would then cost its group's OSD 32 messages, up to 20 times per
second. So a message for fewer than 3 members goes to their own mailboxes if the group has had one within 200 ms. A tree that
aggregates reports was not built: the 8 inboxes' messages already arrive in bursts, which cost a quarter as much.

## State of a long scan

640 hosts of 32 threads that commit every 7 s log 84 million commits in 8 hours, each with 3 runs.

| Option | Commits in 8 hours | Why not, by itself |
|---|---|---|
| One commit per process and minute | 307,000 | The threads' outputs must be merged, and their ranges accepted together, although copies cancel them one by one. It is still linear in time. |
| An interval of half the stage's age | 400,000 | A dead host's work can be spread over only twice its threads, so one crash in the last hour would cost over an hour. |
| Run lists in manifest objects | 84 million | It bounds the coordinator only until the next stage is planned over 250 million runs. |
| Each attempt merges its own earlier runs | | About 8 live commits per thread are 500,000 runs, and the log needs a snapshot anyway. |
| A longer interval on large jobs, and compaction by the coordinator's tasks | 1.7 million logged, under 40,000 kept | Chosen. |

A merged commit is an ordinary commit, with the union of its members' key ranges and the sum of their counters. So the snapshot is a
shorter log, and replay, the tiling check and the revocation of a damaged run needed no second form. The compaction reads the stored log
instead of keeping each commit in memory, so short jobs pay nothing. Snapshot keys are never reused: a first design put the snapshot
into the last keys that it replaced, and a reader's two pages could then have mixed both logs.

Only stages without input datasets are compacted. Merging the commits of a merge stage would join distant key ranges into one run,
and raise the fan-in that the stage had lowered.

The first run of that size showed another cost: the coordinator visited all 20,480 attempts after every report, and 8 virtual minutes did not end in 100 s.
Above 4,096 attempts it now does so at most every 100 to 300 ms.

## Wrong guesses

- **"Copies on idle threads are free."** With 1,000 agent processes on 4 OSDs (real Ceph, 1 million objects), the
  scan took 120 s, against 18 s with 10 agents, and an agent took over from a live coordinator. The likely cause:
  every attempt exceeded the 3 s stall timeout, so hundreds of copies loaded the same OSDs. Three changes went in
  together and were not measured apart: a cap on copies, a stall timeout that follows the other attempts' pace, and
  lease and worker timeouts that grow with read latency. The scan then took 39 s with no takeover, and the whole job
  52 s instead of 148 s. Each figure is one run on a shared machine.
- **"Agents are present when the scan starts."** They find a new job by polling, so they arrive over half a second.
  The first ones took up to 128 remote tasks each. With 1,000 simulated agents and 8,000 tasks, 13,607 pieces ran on
  the wrong host, in a job with 13,308 runs and 28,079 coordinator operations. Limiting a thread's remote share to
  that of an average host gave 1,451 pieces, 3,674 runs and 8,642 operations.
- **"Equal versions mean equal code."** A stale binary on one host could emit other records. The build id is checked
  per request, not per job, so that a fixed binary can still resume or undo a job.

- **"Stealing can only help."** On 100 real hosts (21 million objects, in-OSD scan) 93% of the scan was done after
  11.5 s and the rest took until 128.6 s; a repeat took 62 s. One OSD was behind. The 99 idle agents split its
  ranges 16 ways again and again, each new piece began with a listing, its latency passed the stall timeout, and the
  copies discarded what progress there was. The OSD does 85% of that path's work, so other agents had nothing to
  take over. Now at most twice an average host's share of the threads read one host, plus one copy
  (`HostLoad`). The limit follows the thread count because `recover` without agents may have 32 threads for 4 hosts.
- **"A heartbeat per second is cheap."** It is a replicated write and a notification, about 4 ms of OSD CPU on
  one-core hosts. By that estimate 1,000 agents would use half of each of the 8 inboxes' OSDs, and make those the
  scan's stragglers. More inboxes would slow down the start of small jobs. The interval now grows with the agent
  count instead, at the price of noticing a dead agent after 9 s instead of 5. This was not measured by itself.

The run of 8 hours, with 206 agent faults, logged 2.3 million commits and wrote 77 snapshots. The object `job` never exceeded 8.5 MiB, nor the run objects 31,080.
The coordinator held 82 MiB when it was killed after 7.2 hours, and its successor ran the stage 4.5 s later.

## Open

- The runs of the [long scan](bug-long-scan.md) were tiny. Real ones add a `RunInfo` for each 8 MiB of evidence: about 13 MiB per TB, projected.
