# Building and writing repairs on their own hosts

**Problem.** On 996 real hosts, building and writing 4.4 million objects took 68 s, and every agent sent its requests to every OSD. A remote
operation costs about 1 ms of CPU there.

## The design

The edits get keys in *host order* (`plan/host_order.h`), so `build-objects` reads on the primary's host. The sealed plan keeps its keys by inode.
A stage beside the plan's check, `route_object_changes`, copies it into host order, and divides it into the changes of planned directories and the statistics.

| Option | Verdict |
|---|---|
| The sealed plan by (pool, position), as in the first design below | It saves one shuffle, but needs a new plan format, and a choice of key in the mount, the replaced jobs' evidence and the attribution of changes. Rejected. |
| The builder writes both the plan and a copy in host order | No further shuffle. But what is written would not be what was sealed and checked, and the builder does not know which directories are planned. Rejected. |
| A copy of the sealed plan | Chosen. It costs a stage and a merge, 1.0 s on 200 simulated hosts, of which the move log hides all. It also takes the lookups of planned directories out of the write stages, where they would be remote. |
| Each task computes the order from the job's placement | A job can lose and query its placement again, and two orders in one dataset would give one object two changes. So the hosts are a stored value, and a parameter of the three stages that need them. |

A request that resumes at the statistics runs none of the earlier stages, and a driver sees only the datasets of the stages that it has run. The routed statistics
would look empty, and nothing would be written. So each write stage runs the routing stage itself, which returns at once if it is complete.
`LocalRepairTest.RequestThatResumesAtTheStatisticsWritesThem` covers that.

## What each change gains

Simulated: `simulate-hosts --hosts 200 --objects 40000000 --scale 64`, one run with each change disabled by itself. The whole command took 61.5 to 65.3 s
in all of them, and `write_objects` varies by 3 s with the schedule, so only the stage's own figures mean anything.

| Change | Stage | Seconds without; with | Remote operations without; with |
|---|---|---|---|
| Local building | `build-objects` | 6.3; 2.3 | 1,011,000; 68,000 |
| Local writing | `write_objects` and `write_statistics` | 17.1; 17.1 to 17.6, and once 20.5 | 956,000; 7,000 to 11,000 |

**Local writing gained no simulated time.** The model's OSDs set the pace, and each write still has a remote replica. It is kept because an agent then has
about 20 peers instead of one for each host. The model charges little for a new peer, and 996 real hosts, where that would show, have not run this code.
On 31 real hosts the two stages took 9.5 s, with no run for comparison.

Not built: reading the old dentries of moved inodes on their own hosts. They are the builder's remaining 68,000 remote reads.

## The first design

It was built on another planner, and was not kept. Its measurements chose the keys and the share of the threads, which still hold.

**Its problem.** On 996 simulated hosts, building and writing the objects took 85 s and 11.4 million operations, of which 0.1% were
local. The plan was read four times. Each batch wrote twice to the writer registry and read the one control object, and a dead OSD
stalled nearly every task.

All times are single runs of `nsrebuild-lab simulate-hosts` with 200,000 objects per host and `--scale 64`, unless noted. None
is from real Ceph. The engine changed during this work, so compare only within a table.

### The limit

A host builds and writes about 4,700 objects. A local write costs 1.45 ms on its two OSDs, and 0.26 to 1 ms in the four messages between
them. So the median host needs 8 to 11.5 s, and the slowest of 996, at 3.5 times that, 28 to 40 s. Neither its primaries nor its replicas
can move. The aim of 25 s for building and writing together is therefore below the model's limit, unless fewer objects change.

### Result of the first step

100 hosts, on one engine. The second column has the keys, the tasks, the shared registration and the fused stages.

| Seconds; operations | Before | After |
|---|---|---|
| `build_objects`, with its merge | 8.8; 661,000, 1% local | 4.4; 559,000, 69% local |
| The dentry check | 0.2 | 0.7, now with the moves |
| Checksums, move log and log reset record | 3.9, in 5 stages | 0.9, in 1 |
| Objects and statistics | 26.1; 575,000, 1% local | 16.2; 518,000, 93% local |
| Commits | 1.0, in 10 stages | 0.2, in 1 |
| Whole command | 75.1 | 58.0 |

The rows are separate stages, so each gain is that of its own change, except in the fourth, where locality and the fused statistics
were not measured apart. The 57,000 operations that went there were lookups of planned directories, and per-batch checks.

These two runs, and the next table's first column, had the simulation's old probes, which [flatter](#helping) every remote operation.

### Result of all steps

| Seconds | Before | After |
|---|---|---|
| 996 hosts: `build_objects` | 22.7 | 4.9, 96% local |
| 996 hosts: objects and statistics | 62.0 | 53.2, 96% local |
| 996 hosts: operations in both | 11.4 million | 10.0 million |
| 996 hosts: checksums and move log; commits; tables and logs | not recorded | 2.5; 2.9; 0.7 |
| 640 hosts, 16 with metadata: objects and statistics | 34 | 44.3, 16% local |

**The write stage misses its aim by far on 996 hosts.** The median host computes for 21 s in the whole command, and the slowest for 95 s. The stage waits
for that host. 48 hosts with one as slow show two further costs (`--scale 32`):

- Its window falls to 2, so its messages to replicas are not coalesced. The stage takes 62 s, and 48 s with `--target-latency 0`.
- The hosts whose replicas it holds make up to 10,000 operations instead of 5,000. The likely cause is speculative copies, which repeat the attempt's finished
  and uncommitted tasks. A longer stall timeout for stages that OSDs pace, or a commit after each PG, is the next thing to try.

On 640 hosts the stage is slower than before. Its 192 OSDs need about 30 s if the load is even, which the old probes made it. Each metadata host
now serves 80 threads, at a median latency of 0.5 s. The two effects were not separated.

### Keys

| Option | Verdict |
|---|---|
| Edits and plan by (pool, position), with a task per PG | Each of a host's 16 tasks would read every run of the edits: 16 times the shuffle. |
| Both in host order | The fewest runs and tasks. But the sealed plan's order would depend on the placement, and every reader would need the table. |
| Edits in host order, the plan by (pool, position) | Chosen. A host's edits are one range of an ordinary shuffle. The builder ends a run at each PG, so the plan needs no merge, and a write task reads one run. |

### Sources of moved dentries

After that, the builder's last remote reads were the old dentries of moved inodes: 310 per host, each from a random host. A stage
beside `sum_statistics` now reads them on their own host and sends them through the grid. It costs one more local read each, and no barrier.

No read was dropped in favor of the evidence. The plan needs the exact prior bytes, and the evidence has summaries. Even a dirfrag
without evidence may exist as an empty object, which `undo` must keep. So the builder makes one read per object, in listing order.

### Helping

Idle agents took work from slow hosts, as in every stage. But the OSD sets the pace, and a remote operation costs its host more than a
local one. Speculative copies then repeated finished writes. 48 hosts, `--scale 16`:

| | `build_objects` | `write_objects` | Remote operations in both |
|---|---|---|---|
| Up to twice a host's share of the threads | 3.7 | 18.2 | 123,000 |
| The same without copies of writes | 3.7 | 14.8 | 110,000 |
| One share (chosen) | 3.0 | 14.3 | 41,000 |

The share is computed over the hosts of the metadata pool. So with that pool on 16 of 640 hosts, each may use a sixteenth of all threads.

**The simulation first said the opposite**: 14.8 s with helpers, and 18.5 s without. It sent the probes of a remote operation to random PGs,
so taking a task away also took 63/64 of its load off the slow OSD. The probes now stay in their PG.

### Fencing

| Option | Verdict |
|---|---|
| Register once, never check again, and blocklist whoever is registered when the phase changes | It would allow one write per new object, and an `undo` without touches. But the blocklist would be the only fence, and an operator can clear it. Every agent with one timed-out write would be evicted before reopening. Not built. |
| Check once per stage | Enough for writes under the plan's versions, but not for `undo`, placeholders or retries, which learn a version later. |
| A marker per host, on its own OSD | 1,000 writes by the coordinator at each phase change, which any dead OSD would block. |
| A marker per 16 hosts | Chosen. The check per batch stays, and so does every argument in [write-fencing.md](write-fencing.md). |

Markers are created before the control names them, and removed before the phase changes, so no crash leaves a marker of an ended
phase. A missing marker only sends its reader to the control object. A review found one hole: a lost control object reads as retired,
but leaves the markers, and a writer that registered after the next job had read the registry passed its check. Each new entry is now followed by one read of the control.

A new object therefore still takes two writes. That is about 1% of the writes with the stand-in's damage, and doubles them if the metadata pool is lost.

The registry keeps its 64 objects. An entry on a local OSD would also have a remote replica, so it would only halve the chance of meeting a dead OSD, and
a later job would have to read thousands of objects. The overlapping tasks of a process share an entry. The engine has no hook for the end of a
stage, so a process with one busy thread registers once per task.

### Commits

Bands with up to 64 shards in all are committed in order by one task. A larger depth keeps its own stage, so 996 hosts have five barriers,
and 296 have two. Two barriers at any size would need either shards by subtree, which one large subtree unbalances, or a flag per shard instead
of a key per directory.

### Wrong guesses

- **"The moved dentries are the builder's remote reads."** They were a fifth. The rest was helping.
- **"The slowest OSD host of a write stage is the slow host."** With local tasks, the hosts whose replicas it holds wait as long.
