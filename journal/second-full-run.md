# Halving the full-size recovery

## The questions

The simulation has no replicas, disks or monitors, and on one machine every request is local. So only many machines can answer these:

1. On 64 one-core hosts with the full run's load per host: what did the bug fixes after 0.4.0 cost, what does each speed change gain, and do pins below cycles and a bad copy still recover?
2. On 496 hosts with 200 million objects: does the recovery take half of 0.4.0's time on the same hosts, is its tree right, and do the faults add at most 60 s?
3. On 64 hosts again: does the gain hold over three alternations with 0.4.0 after the later bug fixes, and do the files below a pinned cycle return?

## The clusters

Real Ceph 16.2.15, laid out as in [the first full run](thousand-hosts.md#the-cluster): one core for each host's OSD, agent and network tunnel, 2 replicas, warm caches and default options. No primaries were moved off slow hosts.
The hosts are virtual, and their speeds vary by up to a factor of 2. Each time is that of `recover --yes --keep-offline`, and `undo` and `cleanup` ran between two recoveries.

## 496 hosts

`--seed 2702 --objects 200000000 --largest-directory 2000000`: 160 million files, 2 destroyed journals, 40,000 lost dirfrags and 2 million renames in flight. These are all the runs, in their order.

| Build | Seconds | Checked by |
|---|---|---|
| 900e339f | 135.4 | The digest of the third run |
| 0.4.0 | **276.1** | `verify` only. Its digest differs; the rules have changed since, and the difference was not examined |
| fe80ff89 | **130.8** | The whole ground truth, with no violation, and `verify` |
| fe80ff89, with the faults | **195.0** | The same digest and audit log. A stock MDS scrubbed 66 repaired subtrees with 11,096 entries clean, and accepted a write in each |

So the recovery takes 47% and 49% of 0.4.0's time. It meets the aim of 165 s, and misses 120 s. Starting the ranks is not in these times: that was measured once, after the faults, at 14.3 s.
0.4.0 was faster here than in its own runs (332 to 468 s), so those figures are no baseline for these. `preflight` estimated 134 s (900e339f), from unit costs that were fitted on the same kind of host.

**The limit.** `time_table.py` gives 11.8 s, from one large machine's unit costs. With these hosts' own costs it is an estimated 46 s for the median host, and 82 s for the slowest, whose OSD's work cannot move. The run took 1.6 times that.

### Where the time goes

The destroyed host's samples are missing.

The recovery took **130.8 s**, against a limit of 11.8 s. 12.3 s were outside any stage. 495 storage hosts with 495 cores gave samples. Their CPU speeds were 68% to 114% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 5.7 |  | 2.3 | 2.8 | 4.1 | 5.7 | 40 | 20.5 | 196.6 |
| `find_clients_by_listing` | 4.4 |  | 1.9 | 2.0 | 3.3 | 4.4 | 35 | 20.5 | 196.6 |
| **scan** | 22.4 | 3.1 | 11.6 | 14.5 | 18.7 | 22.3 | 433 | 32.8 | 524.3 |
| `scan` | 11.1 |  | 7.3 | 6.8 | 9.6 | 11.1 | 32 | 163.8 | 655.4 |
| `outline_journals` | 7.3 |  | 5.5 | 5.6 | 6.5 | 7.3 | 6 | 41.0 | 393.2 |
| `digest_replica_pgs` | 17.8 |  | 10.4 | 8.9 | 11.3 | 17.8 | 5 | 12.3 | 262.1 |
| `scan_journals` | 5.8 |  | 3.0 | 1.0 | 5.7 | 5.7 | 2 | 28.7 | 327.7 |
| `merge.ancestor_chains` | 5.0 |  | 2.6 | 2.6 | 3.5 | 5.0 | 106 | 57.3 | 655.4 |
| `merge.evidence` | 5.0 |  | 2.6 | 4.0 | 4.5 | 5.0 | 218 | 32.8 | 524.3 |
| **resolve** | 14.6 | 1.6 | 4.9 | 8.2 | 10.2 | 13.9 | 870 | 24.6 | 229.4 |
| `resolve-inodes` | 6.5 |  | 2.6 | 4.0 | 5.0 | 6.1 | 369 | 24.6 | 229.4 |
| `settle-names` | 4.8 |  | 1.5 | 2.8 | 3.0 | 4.6 | 292 | 14.3 | 196.6 |
| **connect** | 14.2 | 1.6 | 4.1 | 5.9 | 7.8 | 13.9 | 644 | 8.2 | 163.8 |
| `trace-paths` | 4.0 |  | 1.3 | 1.7 | 2.3 | 3.9 | 209 | 8.2 | 163.8 |
| **plan** | 13.1 | 1.5 | 5.3 | 6.6 | 8.5 | 13.1 | 9805 | 41.0 | 229.4 |
| `build-objects` | 8.3 |  | 3.9 | 4.1 | 5.0 | 8.3 | 9659 | 41.0 | 229.4 |
| **check** | 5.7 |  | 1.7 | 2.6 | 3.3 | 5.7 | 149 | 20.5 | 163.8 |
| **publish** | 41.0 | 3.9 | 19.2 | 24.1 | 29.1 | 41.0 | 10157 | 65.5 | 524.3 |
| `first_pass.write_objects` | 13.5 |  | 6.6 | 6.8 | 8.5 | 13.5 | 3697 | 65.5 | 524.3 |
| `write_objects` | 10.6 |  | 4.8 | 5.3 | 6.4 | 10.6 | 2911 | 57.3 | 262.1 |
| `write_statistics` | 12.3 |  | 5.9 | 5.9 | 7.5 | 12.3 | 3155 | 57.3 | 327.7 |
| **reopen** | 3.2 |  | 0.7 | 0.9 | 1.7 | 3.2 | 13 | 14.3 | 229.4 |
| **All stages** | 118.6 | 11.8 | 49.5 | 65.6 | 83.4 | 117.5 | 22112 | 41.0 | 229.4 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 17% | 7% | 4% | 19% | 1% | 9% | 43% | 60% | 23% | 4% | 279 | 67.7 | 1.2 |
| `find_clients_by_listing` | 19% | 7% | 4% | 19% | 1% | 9% | 41% | 69% | 34% | 5% | 253 | 78.0 | 1.2 |
| **scan** | 25% | 5% | 4% | 24% | 1% | 10% | 32% | 45% | 27% | 6% | 428 | 49.7 | 12.3 |
| `scan` | 38% | 5% | 4% | 24% | 2% | 10% | 18% | 43% | 19% | 9% | 654 | 83.4 | 11.3 |
| `outline_journals` | 41% | 5% | 4% | 25% | 1% | 11% | 13% | 96% | 53% | 8% | 567 | 76.7 | 14.1 |
| `digest_replica_pgs` | 33% | 4% | 4% | 22% | 1% | 9% | 25% | 87% | 2% | 8% | 585 | 74.0 | 9.8 |
| `scan_journals` | 12% | 6% | 6% | 29% | 0% | 11% | 37% | 100% | 47% | 3% | 171 | 8.6 | 19.9 |
| `merge.ancestor_chains` | 15% | 7% | 6% | 33% | 0% | 13% | 25% | 75% | 54% | 4% | 216 | 11.2 | 27.6 |
| `merge.evidence` | 12% | 6% | 6% | 31% | 0% | 12% | 32% | 64% | 58% | 4% | 194 | 9.2 | 23.4 |
| **resolve** | 7% | 4% | 5% | 23% | 0% | 8% | 53% | 65% | 46% | 1% | 86 | 2.7 | 5.6 |
| `resolve-inodes` | 11% | 4% | 5% | 24% | 0% | 9% | 47% | 49% | 37% | 1% | 102 | 4.6 | 8.9 |
| `settle-names` | 4% | 3% | 6% | 25% | 0% | 7% | 55% | 73% | 69% | 1% | 50 | 1.1 | 1.9 |
| **connect** | 8% | 3% | 4% | 21% | 0% | 7% | 57% | 82% | 54% | 1% | 83 | 1.1 | 4.9 |
| `trace-paths` | 10% | 4% | 5% | 23% | 0% | 7% | 52% | 79% | 57% | 1% | 75 | 1.4 | 6.6 |
| **plan** | 6% | 12% | 10% | 23% | 0% | 10% | 39% | 64% | 77% | 1% | 83 | 1.5 | 4.9 |
| `build-objects` | 7% | 18% | 14% | 24% | 0% | 12% | 24% | 51% | 79% | 1% | 73 | 0.5 | 2.6 |
| **check** | 5% | 5% | 5% | 22% | 0% | 6% | 57% | 82% | 28% | 2% | 190 | 1.6 | 6.1 |
| **publish** | 3% | 21% | 10% | 24% | 1% | 9% | 33% | 71% | 86% | 8% | 954 | 0.6 | 3.6 |
| `first_pass.write_objects` | 2% | 26% | 11% | 25% | 1% | 10% | 25% | 74% | 95% | 10% | 1217 | 0.2 | 2.5 |
| `write_objects` | 2% | 25% | 11% | 24% | 1% | 9% | 28% | 75% | 94% | 9% | 1133 | 0.0 | 2.5 |
| `write_statistics` | 2% | 26% | 11% | 24% | 1% | 9% | 26% | 75% | 95% | 10% | 1225 | 0.1 | 2.5 |
| **reopen** | 1% | 2% | 3% | 19% | 0% | 6% | 68% | 91% | 86% | 1% | 87 | 5.9 | 7.0 |
| **All stages** | 10% | 11% | 7% | 23% | 1% | 9% | 40% | 66% | 54% | 5% | 478 | 15.4 | 6.1 |

| Stage | Why the last agent was last |
| --- | --- |
| `find_clients_by_listing` | host415: a slower machine: 69% of the median speed; its OSDs used 0.8 CPU s, against 0.2; waited for OSDs 69% of its time; all agents waited most for host415 |
| `scan` | host205: no outlier |
| `outline_journals` | host143: no outlier |
| `digest_replica_pgs` | host116: its OSDs used 2.2 CPU s, against 0.8 |
| `scan_journals` | host186: no outlier |
| `merge.ancestor_chains` | host113: no outlier |
| `merge.evidence` | host392: a slower machine: 70% of the median speed; waited for OSDs 63% of its time; all agents waited most for host16 |
| `resolve-inodes` | host399: a slower machine: 56% of the median speed |
| `settle-names` | host432: waited for OSDs 64% of its time; all agents waited most for host249 |
| `trace-paths` | host477: a slower machine: 37% of the median speed; waited for OSDs 60% of its time; all agents waited most for host488 |
| `build-objects` | host189: a slower machine: 64% of the median speed; its OSDs used 1.7 CPU s, against 0.9; waited for OSDs 83% of its time; all agents waited most for host134 |
| `first_pass.write_objects` | host189: a slower machine: 65% of the median speed; its OSDs used 4.3 CPU s, against 2.3; waited for OSDs 96% of its time; all agents waited most for host482 |
| `write_objects` | host189: a slower machine: 65% of the median speed; its OSDs used 3.2 CPU s, against 1.6; waited for OSDs 95% of its time; all agents waited most for host482 |
| `write_statistics` | host105: a slower machine: 66% of the median speed; its OSDs used 3.6 CPU s, against 2.0; waited for OSDs 95% of its time; all agents waited most for host482 |

### What each change gains

Seconds of the same stages in the second and third run. The stages are separate, so each row shows one group of changes, but each figure is from one run. The entries have the gains of their parts.

| Change | Stages | 0.4.0 | Now |
|---|---|---|---|
| [Digests from the devices](replica-digests.md) | `digest_replicas`. Its successor runs beside the scan; the stage for data PGs remains | 48.6 | 2.7 |
| [PG surveys by tasks](pg-survey.md), and [fewer steps of the coordinator](planner-barriers.md) | Outside any stage | 41.0 | 12.3 |
| [The publication](publication-time.md) | The three write stages | 55.2 | 36.4 |
| | `write_tables`, which had a tail of 7 s in 0.4.0's run, and `read_repaired_versions` | 11.9 | 2.5 |
| [Lookups of directory rows](ancestor-lookups.md) | The phase `connect` | 32.8 | 14.2 |
| [Divided journals](journal-outlines.md) | `scan_journals` | 19.1 | 5.8 |
| None: slower now | `resolve-inodes` and `build-objects` | 10.2 | 14.8 |

The last row was not explained. The first of those stages has had rules added since 0.4.0.

### The faults

Five agents were killed and five paused, and two coordinators were killed. One host's OSD and agent were stopped when the publication began, and its virtual machine was destroyed within 20 s.
**They added 64 s, which misses the limit of 60 s.** 0.4.0's own run had added 183 s.

| Seconds | Cause |
|---|---|
| 20 | The first pass waited until the dead OSD was marked down. Its other PGs were written meanwhile |
| 20 | The phase `resolve`. The second takeover left 15 s between two of its stages, against a lease of 5 s. A dead agent's copies were digested through librados for 32 s beside it |
| 9 | The phase `scan`, with a takeover and three agents' faults |
| 8 | Two comparisons of PGs for outside writes |
| 7 | The rest |

After the failed OSD's replacement and 91 s of backfill, the reopening took 14.3 s, of which 4.4 s compared that OSD's PGs. It had taken 482 s.

### Later fixes

These runs precede the fixes of what [the testers](testers-of-the-fixes.md#the-speed-changes-and-the-second-fixes) then found, and were not repeated at this size. Two of those add time under faults:
[backtraces are in the second pass again](bug-backtrace-before-dentry.md), so they wait for a dead OSD, and a dead agent's OSD [lists the PGs](bug-primary-behind-scanned-replica.md) that were scanned from replicas.
It now also [reads each of their objects](bug-scanned-copy-not-compared.md), and the seal waits for that.

### What stands in the way

| Seconds | Cause, and its measurement | What would remove it |
|---|---|---|
| 34 | The tail, from 90% to the last host. 14 s are in the write stages, where all agents waited most for one host's OSD | Only fewer writes. An empty write costs an OSD as much as a real one |
| 22, to 90% | 4.8 million write requests. The hosts are a quarter idle, and the tunnel and the hypervisor take a third | Leaving the statistics to the MDS, which makes quotas lag |
| 18, to 90% | `resolve` and `connect`, whose hosts are over half idle between a dozen barriers | Fusing stages |
| 12 | Outside any stage, 5.7 s of it before the first | It was not traced |
| 8 | `build-objects` reads each changed object through librados | Reading it from the devices |

## 64 hosts

With 25.8 million objects and `--seed 2701`, on two clusters. These are single runs, and all builds after 0.4.0 whose digest was taken gave the same one.

| Build | Seconds | With the faults | Digest taken |
|---|---|---|---|
| 0.4.0 | 131.8 | | Another one |
| b677203c, with the first bug fixes | 148.4 | | Yes |
| The same, with `--target-latency 0` | 142.3 | 338.4 | After the faults |
| c5a5dab5, with the digests, the lookups and the journals | 78.1 and 76.7 | 137.5 | In the first run |

**The first bug fixes cost 11 to 17 s there, about a tenth.** Most of it was outside any stage, where the coordinator queried the PGs' counters.

### With the later fixes

A third cluster had `--seed 2703` and 466e76f8. Its hosts were slower: generation took 903 s, against 340 and 411 s.

| Build, in order | Seconds | Checked by |
|---|---|---|
| 0.4.0 | 545, invalid | By mistake it began during the generation. Its first attempt was refused |
| 466e76f8 | 123.3 | The whole ground truth, with no violation |
| 0.4.0 | 179.6 | `verify` |
| 466e76f8 | 109.9 | The same digest as before |

So this is 61% and 69% of 0.4.0's time, and the three alternations were not completed.

- **A bad copy.** One dentry was removed from a primary's copy. `recover` refused after 54 s, and named the object and its PG. The runbook's repair waited until the lab's `osd_max_scrubs = 0` had been raised; a `--restart` before that was refused again.
  `recover --restart` then gave the same digest in 99 s.
- **A pin below a cycle.** On the reopened filesystem, the history of `test_cycle_before_cut.py` was repeated with four overwritten journals. `recover` ended with 0 after 35 s, and cut the cycle into lost+found.
  **Its 41 files were not confirmed:** the walk and scrub of `lost+found/cycle`, which also has the generator's cycles, had not ended when the script's 170 s were over. The cause was not examined.

### Three alternations

A fourth cluster had `--seed 2804`, and the code of 28534d9a. One host ran at 36% to 54% of the median speed, and was the last in most long stages of both builds. Generation took 1,221 s.

| Seconds, in order | First | Second | Third | Checked by |
|---|---|---|---|---|
| 0.4.0 | 367.1 | 352.6 | 403.9 | `verify`, with one digest |
| 28534d9a | 187.8 | 165.3 | 191.1 | `verify`, with one other digest. The first passed the whole ground truth. The third had the same audit log, and 89 subtrees with 16,114 entries scrubbed clean |

So the median is 51% of 0.4.0's. Starting the ranks took 6.6 s more. In the second run, half of the hosts had 47 s of stages, and the last had 162 s, of which the publication took 104 s, against 91 s in 0.4.0.
The replicas' hosts scanned for the slow one, so `checksum_data_primaries` ran without any fault, and waited for that host's OSD.
**`preflight` estimated 45 s, a quarter of the time.** It assumes hosts of equal speed.

The pin below a cycle was repeated. `recover` took 36 s, all 41 files had their data, and a scrub of that subtree was clean. The script now walks only the directory of the job's own finding.

## One host

On 32 idle cores with 2 million objects and three alternated runs, 424de44d took 5.19 s (5.14 to 5.40), and 0.4.0 4.74 s (4.66 to 4.90). **So one host is 9% slower.** Before the first stage it is 0.3 s slower, which was not profiled.
b677203c, with only the first bug fixes, took 5.07 and 5.20 s on another such machine, and 24 s once while its host was contended. So the fixes probably cost that time, and the speed changes gain nothing there.

## The projection

It is [the earlier one](thousand-hosts.md#the-projection), with these rows replaced. Rates are those of the median host above.

| Row | Rate | Minutes |
|---|---|---|
| Devices, metadata | 8.9 µs per record | 4 to 5; the data pools take up to 7 |
| Digests from the devices, of 3 copies | 2.9 µs per record: the median host ended them 2.1 s after its scan. On hard drives, estimated from the bandwidth | 3 to 5 on flash, and 4 to 6 on hard drives |
| Digests through librados, of 3 copies | That of the scan, so the metadata OSDs read four times as much | With the scan: 45 to 236 on flash, and 635 to 10,800 on hard drives |
| Journals, lookups, barriers | 75 s instead of 169 | With the state: 5 to 9, and 9 to 17 |
| Repairs on flash | 3.7 ms each: a read of 0.42 ms, and 3.5 writes of 0.93 ms | 4 to 5 |
| Repairs on hard drives | 12 seeks each, assumed: 18, less 2 for each digest | 84 to 104 |

Comparing [every copy](bug-unchanged-bad-copy.md) has a price without device access: with the metadata on hard drives, even the low case now exceeds a working day. It took 6.4 hours.

## Wrong guesses

- **"The small cluster shows the large one's time."** It showed the ranking of the changes. The same load per host took 77 s on 64 hosts, and 131 s on 496.
- **"A higher latency target fills the idle hosts."** `--target-latency 0` gave 31 s of writes instead of 35, which is within the spread of the runs.
- **"After a takeover the placement is lost."** Remote requests rose tenfold on 64 hosts only because the engine stops its optional merges below 64 live hosts.
