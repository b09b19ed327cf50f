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

**Takeover** cancels running attempts instead of adopting them. That loses up to 7 s of work on top of the 5 s
timeout, and needs no second code path.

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

## Open

Every thread commits every 7 s, so a scan of an hour on 640 hosts with 4 threads would log over a million commits.
[bug-long-scan.md](bug-long-scan.md) has the measurements and the fix.
