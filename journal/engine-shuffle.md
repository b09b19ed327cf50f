# Sorted runs and the shuffle

**Problem.** With one object per producer and consumer, 1,000 hosts need a million objects per stage. With one run
per scan task, a consumer reads thousands of tiny runs.

**Choice.** A thread runs up to 128 tasks as one attempt with shared buffers, and writes runs that span the key space.
Consumers read their slice through a block index. Above 192 overlapping runs, a merge stage combines them in about
sqrt(n) groups, which balances the reads of a merge task against those of a consumer. The task count is at most
sqrt(work / 200 µs), because each task costs the coordinator and the next stage a fixed amount.

**Sorting** is one counting-sort pass on the leading key bits, then pdqsort per bucket. IPS4o was not tried. First
version, with LZ4 blocks, on the in-memory store: 8 million records of 44 bytes, CPU time, one run on a loaded machine.

| Buffer | Fan-in | Append, sort, compress, write | Read and merge |
|---|---|---|---|
| 12 MiB | 62 | 161 ns | 74 ns |
| 48 MiB | 16 | 170 ns | 62 ns |
| 384 MiB | 2 | 256 ns | 47 ns |

A larger buffer is slower per record, probably from cache misses while gathering payloads. Blocks now use zstd.

Records now go to one of 256 partitions by their leading key bits as they arrive, so each partition is sorted and
gathered within the cache, and only the largest needs sort entries. For equal record counts, sorting and gathering fell
from 0.4 to 0.2 µs per object, but appending rose by nearly as much. What remains is 16 bytes less per record in the
buffer, and so fewer runs.

**No merge pass for the evidence.** At 200 million objects, two merge passes wrote 38% of the state pool's bytes. The
two stages that read the scan's output have one input each, so their cursor takes a quarter of the thread's memory
from the output buffers, and merges up to 768 chains under the default limit. Readahead had counted decoded bytes,
although it holds stored ones, so reads were a third of the size that memory allowed. The higher fan-in applies only
where each task reads at least 256 KiB of each chain. On 1,000 hosts a slice is far smaller, and the merge stage saves
operations. Billions of files still need one pass: a thread commits every 7 s, so there are thousands of runs.

Deleting a merge's inputs was considered. It would lower the peak by about a sixth, since the evidence and its merged
copy coexist anyway, and one lost run would then repeat a part of the scan. Not built.

**A trap.** A key with millions of records spans many runs with the same first and last key. By key range they all
overlap, so no merge could lower the fan-in, and merging would never end. The runs of one sorted sequence therefore
have consecutive ids, and readers chain them.

**Side inputs.** A lookup reads one block per overlapping run, so a dataset with many lookups is merged first. At
first that also applied to large datasets that tasks only seek through within their own range, where the extra pass
gains little. Those are now declared as `joined_inputs`.

A table's cache treated indexes like blocks. By calculation, 200 million directory rows have 19 MiB of indexes, the
cache had 13 MiB, and each level of each batch of lookups would have read them all again. A table now gets a quarter of
the thread's memory and evicts blocks first. Beyond about 400 million directories the indexes no longer fit under the
default limit with 4 threads; that needs fewer threads or an index of two levels.

## A grid of hosts

Every figure in this part is **simulated** (`simulate-hosts`, scale 64, one run each). The rest of the program changed between
the measurements, so compare only within a table.

**Problem.** On 996 hosts, 19 serial merge stages took 47 s, and the tasks after them still read about 200 runs from random OSDs,
index first. A remote read costs 1.15 ms of CPU time on its two hosts, and a byte 5 ns. So the cost is in operations, peers and
barriers, and hardly in bytes: 64 reads per host take 0.07 s, and 1,000 take 1.2 s.

**Choice.** The hosts are sorted by a hash of their names and cut into sqrt(N) rows. That hash is in each run's description, so a row is
a range of hashes, needs no PG map, and survives a takeover. Key ranges interleave across the rows. One merge stage reads along the
rows, and the next stage along the columns. The first version had all of these:

| Change | Why |
|---|---|
| A run's object is named by trial, so that its primary is on the writer's host | Without it a row's runs are on random OSDs. It is off if the workers are on under half of the state pool's hosts, which they would fill alone |
| The small runs of a commit share an object, and their indexes are in the log | One write instead of 13, and no round for the index. The log gets at most 128 Ki such entries per stage |
| A merge replaces the whole output of chosen *stages* | Its log entry has stage indexes and a digest, instead of every run id. Rows that a stage wrote under its own keys stay where they are when a few more are added |
| One merge for all inputs, and for the producers' other small outputs | Barriers |
| Little data is merged in few columns | A barrier costs the coordinator time per worker. The lower bound is the readers: each costs the merging host 0.65 ms |
| Each task is sent its runs, and reads the small ones of all its inputs and task ranges in one round | The second cursor of `for_each_key_batch` then finds the blocks in memory |
| A side input of a few MiB is copied to each row, and a process has one cache for tables | No OSD serves more than a row |

| Before, and with that version | 296 hosts | 996 hosts |
|---|---|---|
| Whole command, s | 106.4; 79.1 | 323.4; 231.7 |
| Merge stages; their seconds | 16 in 9.6; 11 in 6.0 | 19 in 46.9; 13 in 18.8 |
| The merges other than those of the scan's output, s each | 0.1 to 0.9; 0.1 to 0.5 | not recorded; 0.2 to 1.8 |
| `resolve_inodes`: remote operations; most peers | 119,755 and 213; 19,564 and 34 | not recorded; 67,005 and 64 |
| `place_inodes`: remote operations | 231,103; 19,438 | |
| `trace_paths`: remote operations | 368,183; 33,549 | 2,159,000; 402,035 |

These changes were not measured one by one: each alone leaves the all-to-all reads of another in place.

### The scan's output

Its merge still took 8.7 s on 996 hosts, with 910 reads per host. Three causes, each switched off by itself on 296 hosts, of which
two are three times as slow as the median:

| | From the end of the scan to the end of `resolve_inodes`, s | Remote operations of the merge of evidence |
|---|---|---|
| Reference | 7.4 | 54,077 |
| Splits at once | 7.6 | 112,327 |
| No slow host is recognized | 7.5 | 52,532 |
| Blocks of 16 KiB, with stored indexes | 7.4 | 63,593 |
| The reference, but a slow host takes no task even if only it is idle | 4.3 | 56,001 |

The first four took equally long because each waited for a slow host. Relieving that host of its own range gained nothing
while two concurrent merges kept all other threads busy, and it took the tasks that were left over.

- **Early splits.** With one task per host, each host's second thread is idle, so the scheduler split every task at once. Each
  part reads from the whole row again, on a core that is already busy. Splits now wait for half of the tasks, or for 3 s.
- **Slow hosts.** The scheduler compares each host's time per task with the median, over all stages. Up to 1 host in 32 that needs twice as
  long gives its key range to four hosts of its row, and takes no other's. Weighting every range by speed was rejected: it moves
  all boundaries whenever an estimate changes, and with them the local data.
- **Indexes.** A run of a few MiB has hundreds of blocks, too many for the log. A run that spans the key space now has one block per
  column, so its index is the slice offsets. The format needed no change.

A split task has several ranges that are not adjacent, and one run across them overlapped the runs between. That raised the fan-in of
`directory_rows` above 4, and all of it was merged. Such runs now end at each range's end.

On 996 hosts, the time from the end of the scan to the end of `resolve_inodes` is then 8.7 s, with 248,000 remote reads in that stage.
**Wrong guess:** "its tasks queue at the four hub columns". With hubs limited to 512 readers it is 8.2 s and 250,000 reads, twice what two
sets of merged runs need. Splits and hedged reads are the next suspects. The other merges of that run take 0.2 to 0.5 s, except those of the
object edits (1.6 s) and of the audit log (1.2 s).

With the state pool on 16 of 640 hosts, that time is 11 s. Each of a host's 32 threads writes its own runs, so the merge of evidence makes
476,000 reads. One output per process would divide that, and is not built.

### Idle peers

A host reads from its row, its column, and sometimes one of four hub columns: 3 sqrt(N) peers. Any power of two was allowed as the
number of merging columns at first, which gave up to six columns of peers. During a scan, each agent reads one absent object on each peer.
On 100 hosts with a mean delay of 0.5 s after 30 idle seconds, the time from the end of the scan to the end of `resolve_inodes` is 4.8 s
with that and 7.9 s without.

### A dead OSD

| Option | Result |
|---|---|
| Read the run from its replica (proposed in [many-hosts.md](many-hosts.md)) | Not built. A replica refuses a recently written object, and everything once its read lease ends |
| Recompute the run | Not built. Its inputs were on the same OSD, back to the scan, and the scan of that OSD's PGs has to wait for the monitors |
| A second object on other hosts, reads hedged after 0.5 s, and a third name for a write that takes 1 s | Chosen |

100 hosts, a heartbeat grace of 30 s, and one host killed 1 s after the scan:

| | Without copies | With copies |
|---|---|---|
| No failure: whole command, s | 32.1 | 33.1 |
| `resolve_inodes` ends at, s | 45.1 | 17.8 |
| Whole command, s | 64.0 | 62.8 |

**The gain is small**, because the next stage reads dirfrags on the dead OSD. It is at most the time of the stages before that,
which grows with the host count. Copies are on all the same, since they also serve reads past an overloaded OSD and replace a
lost run. `kCopyBytesPerOsdHost = 0` is the design without them. Two of three such runs still waited in a merge, for a worker's
assignment, which was lost in its own dead mailbox. That fault of the control plane is fixed. Those two hosts' failures
now delay the merges by about 3 s, and `resolve_inodes` waits for the monitors instead. It was not determined whether that is for objects of the
filesystem, or for runs beyond the budget below.

Copies double the scratch space and traffic, so an attempt copies only its share of 32 MiB per host of the state pool. That was per
worker at first: with the state pool on 16 of 640 hosts, the two merges of the scan's output then took 15.6 s, against 9.4 s now, with other changes between.

The simulation charged the CPU time of a run's records to each write of it. It now charges them once for copies that are written together.

### Not built

- **No barrier between the two hops.** A reader would poll for objects that the log does not vouch for, and need every producer's runs for
  the case that one never appears. A small merge stage now takes 0.1 to 0.3 s on 296 hosts, so that is all there is to gain.
- **Tiny outputs inside the commit.** They share the commit's object and an earlier merge stage, so they already cost no write and no
  barrier of their own. The log would grow with the thread count.
- **Task counts from measured latency** (proposed in many-hosts.md). With the grid, a task's fixed cost is 2 sqrt(N) reads whatever the data.

### Deleting scratch data

Each host deletes the objects that it wrote, in a stage of its own. Deleting large evidence right after the seal was built and removed again,
because a successor reads the evidence of the job that it replaces.

### Reads outside a task's range

A task gets only the runs of its range, so reading an input at other keys is an error, but only if the stage has several tasks. In every small
test it had one. Reading the code found five stages with that fault: `resolve-inodes`, `scan_gaps`, `scan_lost_objects`, `select_replicas` and
`compare_objects`. `NSREBUILD_SPLIT_STAGES` now gives every stage of the unit tests three tasks.

`resolve-inodes` reads the evidence of other inodes rarely, but its descriptor therefore lists every run of the evidence. Loading that list only on
demand was not built.

## Inputs, copies and merges

A task is sent only the runs of its key range. A dataset that it reads at other keys must be a side input of its stage. Small side inputs
have one copy per row. Small outputs have a second copy on other hosts, so the shuffle does not wait for a dead OSD to be marked down.

A cursor merges at most 192 overlapping runs, and fewer under a low memory limit. The scan's output may have up to 768
under the default limit, if each task then reads at least 256 KiB of each. Before a stage reads a dataset with
more, the engine inserts a stage named `merge.<dataset>.<hash of the run ids>`. Its inputs are kept, so that its
output can be recomputed. A dataset may need several merges.
