# The stand-in on many hosts

## The questions

One machine cannot answer these, and the [rehearsal](rehearsal.md) had 31 hosts:

1. Is the tree right at the brief's size, by the ground truth and by a stock MDS?
2. How long does the recovery take when each stage waits for the slowest of 1,000 hosts, and where does that time go?
3. Do the brief's faults change the digest or the audit log, and how much time do they add?

**The pool of machines refused more than 500 hosts, so there is no run on 1,000.** The run keeps the brief's 200 million objects and damage counts,
and one core per host. Each host therefore has twice the stand-in's load.

## The cluster

Real Ceph 16.2.15 with 2 replicas, 8,192 evenly placed PGs per pool, a heartbeat grace of 30 s, warm caches, default options and no object class.
496 hosts have one core, 4 GiB, an OSD and an agent. Three have the monitors and the MDS daemons, and one the operator's commands. Traffic is tunnelled in user space on
the same cores, and the hypervisor took about a tenth of their time, but several times that from a changing few.

`--seed 1901 --objects 200000000 --largest-directory 2000000` gives 160 million files, 10.2 million directories and four journals of about 900 MB.
The damage is 2 destroyed journals, 40,000 lost dirfrags and 2 million renames in flight. Generation took 671 s. [The rehearsal](rehearsal.md#the-limit) explains how the limit is counted.

## The four recoveries

Each is one run of `recover --yes --keep-offline` on the same damage, in this order. They were not alternated, and other hosts were slow in each.

| Run | Product | Seconds | Checked by |
|---|---|---|---|
| 1 | 0874e61c | 467.9 | The whole ground truth, with no violation (244 s), and `verify` |
| 2 | With the four changes below. It compared its listing with that of job 1, for 60 s | 495.0 | The digest of run 1 |
| 3 | 976b70f0, after `cleanup`, and with no primaries on 33 slow hosts | **331.9**, and 55.4 to move the primaries | The digest of run 1 |
| 4 | As run 3, with the faults | **515.0** | The digest and the audit log's hash of run 1. A stock MDS scrubbed 79 repaired subtrees with 13,722 entries clean, and accepted a write in each |

The answers are: the tree is right, the faults change nothing in it, and **both times miss**, at 120 s and at 60 s more. No host failed by itself in 80 minutes.
`verify` took 61 to 92 s, `undo` 142 to 176 s and `cleanup` 77 to 109 s. One client listed the state pool for 40 s during run 2, by mistake.

## Where the time went before the changes: run 1

The recovery took **467.9 s**, against a limit of 11.7 s. 29.7 s were outside any stage. 496 storage hosts with 496 cores gave samples. Their CPU speeds were 75% to 116% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 46.0 |  | 6.8 | 42.3 | 45.5 | 46.0 | 47 | 16.4 | 131.1 |
| `find_clients` | 23.4 |  | 3.8 | 20.7 | 23.4 | 23.4 | 8 | 57.3 | 393.2 |
| `find_clients_in_listed_objects` | 19.9 |  | 2.4 | 19.9 | 19.9 | 19.9 | 1 | 65.5 | 327.7 |
| **scan** | 67.0 | 3.1 | 14.5 | 33.9 | 58.2 | 67.0 | 476 | 49.2 | 655.4 |
| `scan` | 15.4 |  | 6.8 | 7.2 | 9.9 | 15.4 | 31 | 114.7 | 524.3 |
| `scan_journals` | 40.7 |  | 4.4 | 21.9 | 40.7 | 40.7 | 8 | 57.3 | 327.7 |
| **resolve** | 25.2 | 1.6 | 5.9 | 9.6 | 13.3 | 24.7 | 893 | 41.0 | 917.5 |
| **connect** | 45.2 | 1.6 | 15.1 | 29.1 | 33.2 | 44.8 | 7702 | 14.3 | 163.8 |
| `trace-paths` | 25.3 |  | 10.3 | 17.8 | 19.7 | 25.2 | 6779 | 14.3 | 163.8 |
| **plan** | 120.2 | 1.5 | 44.3 | 65.6 | 91.9 | 120.2 | 9956 | 57.3 | 327.7 |
| `build-objects` | 19.2 |  | 7.0 | 6.2 | 8.6 | 19.2 | 9588 | 57.3 | 327.7 |
| `compare_replicas` | 91.9 |  | 34.9 | 55.7 | 76.7 | 91.9 | 63 | 16.4 | 229.4 |
| **check** | 37.0 |  | 7.5 | 7.7 | 21.6 | 37.0 | 13507 | 41.0 | 114.7 |
| `compare_objects.60359a2655bdfd08` | 17.4 |  | 3.2 | 3.5 | 6.2 | 17.3 | 4629 | 24.6 | 262.1 |
| **publish** | 71.8 | 3.9 | 22.5 | 37.7 | 47.8 | 71.5 | 7918 | 57.3 | 524.3 |
| `remove_former_primaries.write_objects` | 16.7 |  | 5.6 | 9.5 | 10.7 | 16.7 | 2418 | 65.5 | 917.5 |
| `write_objects` | 36.9 |  | 13.0 | 17.4 | 22.1 | 36.9 | 5021 | 57.3 | 524.3 |
| **reopen** | 25.8 |  | 8.8 | 9.4 | 13.2 | 25.8 | 3412 | 81.9 | 655.4 |
| `write_statistics` | 20.5 |  | 7.8 | 8.0 | 10.8 | 20.5 | 3373 | 81.9 | 655.4 |
| **All stages** | 438.2 | 11.7 | 125.4 | 235.3 | 324.7 | 436.9 | 43912 | 57.3 | 327.7 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 1% | 2% | 1% | 10% | 0% | 9% | 76% | 98% | 54% | 1% | 33 | 5.5 | 0.6 |
| `find_clients` | 2% | 1% | 1% | 11% | 0% | 8% | 75% | 99% | 91% | 1% | 46 | 10.2 | 0.7 |
| `find_clients_in_listed_objects` | 0% | 1% | 1% | 10% | 0% | 10% | 79% | 100% | 95% | 0% | 10 | 0.2 | 0.4 |
| **scan** | 8% | 2% | 1% | 10% | 1% | 8% | 69% | 83% | 30% | 2% | 135 | 18.5 | 4.1 |
| `scan` | 40% | 4% | 2% | 14% | 3% | 7% | 28% | 53% | 13% | 10% | 634 | 103.0 | 9.5 |
| `scan_journals` | 0% | 1% | 1% | 8% | 0% | 7% | 82% | 99% | 81% | 0% | 14 | 0.5 | 0.9 |
| **resolve** | 6% | 3% | 3% | 18% | 0% | 14% | 56% | 77% | 52% | 1% | 64 | 1.9 | 3.8 |
| **connect** | 5% | 4% | 6% | 24% | 0% | 11% | 50% | 61% | 79% | 1% | 36 | 0.2 | 2.3 |
| `trace-paths` | 6% | 6% | 7% | 28% | 0% | 11% | 41% | 49% | 79% | 0% | 31 | 0.2 | 3.0 |
| **plan** | 3% | 14% | 9% | 18% | 1% | 11% | 45% | 49% | 11% | 3% | 247 | 2.2 | 4.0 |
| `build-objects` | 6% | 25% | 13% | 17% | 2% | 12% | 26% | 67% | 88% | 9% | 809 | 5.2 | 1.3 |
| `compare_replicas` | 3% | 13% | 9% | 18% | 0% | 11% | 46% | 41% | 1% | 3% | 198 | 1.9 | 4.3 |
| **check** | 2% | 5% | 4% | 12% | 0% | 8% | 68% | 86% | 79% | 0% | 30 | 0.7 | 2.1 |
| `compare_objects.60359a2655bdfd08` | 2% | 7% | 5% | 13% | 0% | 8% | 66% | 83% | 78% | 0% | 21 | 0.9 | 2.0 |
| **publish** | 2% | 14% | 6% | 17% | 1% | 10% | 50% | 63% | 92% | 6% | 642 | 0.4 | 1.8 |
| `remove_former_primaries.write_objects` | 2% | 17% | 7% | 18% | 1% | 11% | 45% | 47% | 95% | 8% | 744 | 0.2 | 1.2 |
| `write_objects` | 2% | 20% | 8% | 18% | 1% | 9% | 42% | 61% | 97% | 9% | 990 | 0.3 | 1.2 |
| **reopen** | 2% | 21% | 9% | 19% | 1% | 10% | 38% | 68% | 94% | 9% | 948 | 0.6 | 2.1 |
| `write_statistics` | 2% | 25% | 10% | 20% | 1% | 11% | 31% | 62% | 94% | 10% | 1142 | 0.0 | 1.6 |
| **All stages** | 4% | 8% | 5% | 16% | 0% | 10% | 57% | 69% | 46% | 3% | 240 | 5.0 | 2.8 |

| Stage | Why the last agent was last |
| --- | --- |
| `find_clients` | host260: more work: 3.5 times the mean; waited for OSDs 96% of its time; all agents waited most for host157 |
| `find_clients_in_listed_objects` | host268: more work: 3.0 times the mean; waited for OSDs 97% of its time; all agents waited most for host63 |
| `scan` | host157: no outlier |
| `scan_journals` | host260: more work: 2.0 times the mean; waited for OSDs 95% of its time; all agents waited most for host157 |
| `trace-paths` | host66: a slower machine: 47% of the median speed; waited for OSDs 56% of its time; all agents waited most for host35 |
| `build-objects` | host183: a slower machine: 46% of the median speed; waited for OSDs 91% of its time; all agents waited most for host120 |
| `compare_replicas` | host268: no outlier |
| `compare_objects.60359a2655bdfd08` | host51: a slower machine: 70% of the median speed; its OSDs used 4.0 CPU s, against 0.5; waited for OSDs 100% of its time; all agents waited most for host115 |
| `remove_former_primaries.write_objects` | host109: a slower machine: 49% of the median speed; its OSDs used 2.8 CPU s, against 1.8; waited for OSDs 97% of its time; all agents waited most for host157 |
| `write_objects` | host109: a slower machine: 48% of the median speed; its OSDs used 7.3 CPU s, against 4.5; waited for OSDs 110% of its time; all agents waited most for host157 |
| `write_statistics` | host51: its OSDs used 6.6 CPU s, against 2.8; waited for OSDs 97% of its time; all agents waited most for host157 |

## The changes

The stages are separate, so each row shows one change. The tails of different runs are not comparable.

| Seen in run 1 | Change | Run 1 | Runs 2, 3 and 4 |
|---|---|---|---|
| One task per rank searched its journal for clients, one 4 MiB object after another, at 60 ms each | Slices of 4 objects, as tasks of their own | `fence`: 46 s | 11, 13 and under 15 s |
| The scan read 2 journal objects at once, and a journal without a header four times | Up to 16 at once, and no second pass over a stream without entries | `scan_journals`: 41 s | 32, 24 and 25 s, beside the merges |
| That stage's small input was part of the merge of all evidence | It is merged first | 11 s of waiting | 0.4 s in run 2 |
| Each copy of 3.6 million objects crossed the network. 22 agents stopped answering, reads timed out, and the probes that followed made 1,830 PGs count as changed | [Each host digests its own copies](bad-primary-copies.md#digests-on-several-hosts) | Half of the hosts done after 56 s, all after 92 s; then 17 s in `compare_objects` | Half after 22, 23 and 22 s; all after 100, 55 and 94 s; then 1.4 s in run 2 |

**The digests did not shorten the tail,** and only run 3 gained much from them. The guess was that a slow host spends its time on the tunnel. It spends it in its OSD, which
reads whole dirfrags: 1.5 ms for each on the median host, and 6 ms on the slowest.

**The advice on slow hosts cost more than it clearly gained.** Runs 1 and 2 named 21 and 12 hosts, and none twice. Taking the primaries from all 33 took 55 s, at one OSD map for each command. The
scan, `build-objects` and the three write stages then took 78 s instead of 109 and 117. Run 3 named five hosts, four of them new.

## Where the time goes now: run 3

The recovery took **331.9 s**, against a limit of 11.7 s. 29.2 s were outside any stage. 496 storage hosts with 496 cores gave samples. Their CPU speeds were 73% to 120% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 12.6 |  | 2.7 | 5.0 | 7.3 | 12.6 | 42 | 20.5 | 262.1 |
| **scan** | 37.1 | 3.1 | 10.2 | 26.1 | 32.3 | 37.1 | 402 | 49.2 | 524.3 |
| `scan` | 12.4 |  | 5.3 | 5.5 | 7.7 | 12.4 | 29 | 98.3 | 393.2 |
| `scan_journals` | 24.4 |  | 4.8 | 20.5 | 24.4 | 24.4 | 5 | 262.1 | 786.4 |
| **resolve** | 30.8 | 1.6 | 6.4 | 8.1 | 11.3 | 30.6 | 945 | 32.8 | 327.7 |
| `settle-names` | 18.9 |  | 3.1 | 2.7 | 3.5 | 18.9 | 333 | 32.8 | 917.5 |
| **connect** | 49.2 | 1.6 | 15.4 | 30.0 | 33.7 | 48.9 | 7672 | 16.4 | 196.6 |
| `trace-paths` | 29.0 |  | 10.6 | 18.3 | 19.4 | 28.9 | 6708 | 16.4 | 196.6 |
| **plan** | 73.2 | 1.5 | 29.5 | 31.7 | 49.2 | 73.2 | 10089 | 49.2 | 163.8 |
| `digest_replicas` | 51.3 |  | 22.6 | 23.1 | 35.2 | 51.2 | 137 | 114.7 | 458.8 |
| **check** | 22.4 |  | 4.4 | 3.8 | 7.5 | 22.3 | 8982 | 41.0 | 114.7 |
| `merge.manifests.eb162fe1199acda2` | 17.0 |  | 2.4 | 0.9 | 3.6 | 17.0 | 16 | 41.0 | 524.3 |
| **publish** | 51.7 | 3.9 | 17.4 | 30.5 | 39.3 | 51.4 | 7919 | 57.3 | 393.2 |
| `remove_former_primaries.write_objects` | 11.2 |  | 4.3 | 6.6 | 7.8 | 11.2 | 2390 | 57.3 | 786.4 |
| `write_objects` | 23.1 |  | 9.5 | 13.8 | 17.5 | 23.1 | 5051 | 57.3 | 393.2 |
| **reopen** | 25.7 |  | 8.4 | 9.2 | 13.1 | 25.7 | 3570 | 65.5 | 524.3 |
| `write_statistics` | 22.2 |  | 7.6 | 7.9 | 11.0 | 22.2 | 3531 | 65.5 | 524.3 |
| **All stages** | 302.7 | 11.7 | 94.3 | 144.5 | 193.7 | 301.7 | 39621 | 49.2 | 163.8 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 12% | 4% | 2% | 10% | 2% | 10% | 61% | 92% | 64% | 4% | 241 | 51.9 | 1.2 |
| **scan** | 12% | 3% | 2% | 12% | 0% | 10% | 61% | 76% | 33% | 3% | 169 | 16.0 | 6.6 |
| `scan` | 40% | 4% | 3% | 14% | 2% | 8% | 30% | 57% | 14% | 8% | 543 | 59.8 | 10.2 |
| `scan_journals` | 4% | 2% | 2% | 12% | 0% | 10% | 70% | 99% | 66% | 1% | 53 | 2.3 | 5.5 |
| **resolve** | 7% | 3% | 4% | 18% | 0% | 12% | 55% | 83% | 55% | 1% | 75 | 2.2 | 4.3 |
| `settle-names` | 3% | 3% | 5% | 21% | 0% | 13% | 56% | 93% | 86% | 1% | 46 | 0.9 | 1.4 |
| **connect** | 5% | 4% | 6% | 23% | 0% | 13% | 49% | 62% | 85% | 1% | 38 | 0.3 | 2.3 |
| `trace-paths` | 6% | 6% | 8% | 28% | 0% | 14% | 39% | 54% | 86% | 1% | 32 | 0.2 | 3.0 |
| **plan** | 5% | 19% | 13% | 14% | 1% | 10% | 37% | 60% | 15% | 4% | 322 | 3.9 | 1.4 |
| `digest_replicas` | 5% | 23% | 16% | 13% | 1% | 10% | 31% | 54% | 3% | 5% | 419 | 5.0 | 0.6 |
| **check** | 3% | 8% | 6% | 13% | 0% | 9% | 60% | 91% | 77% | 1% | 54 | 1.0 | 3.9 |
| `merge.manifests.eb162fe1199acda2` | 1% | 2% | 2% | 13% | 0% | 9% | 74% | 99% | 54% | 1% | 36 | 0.6 | 4.3 |
| **publish** | 2% | 14% | 6% | 17% | 1% | 11% | 50% | 61% | 90% | 6% | 596 | 0.3 | 1.9 |
| `remove_former_primaries.write_objects` | 2% | 19% | 8% | 18% | 1% | 10% | 42% | 50% | 94% | 8% | 838 | 0.2 | 1.4 |
| `write_objects` | 2% | 20% | 8% | 18% | 1% | 10% | 40% | 49% | 96% | 9% | 914 | 0.0 | 1.3 |
| **reopen** | 2% | 20% | 8% | 18% | 1% | 10% | 40% | 70% | 91% | 8% | 854 | 0.6 | 2.0 |
| `write_statistics` | 2% | 24% | 10% | 19% | 1% | 11% | 34% | 68% | 92% | 10% | 1007 | 0.0 | 1.5 |
| **All stages** | 6% | 11% | 7% | 16% | 1% | 11% | 49% | 69% | 58% | 4% | 311 | 5.9 | 2.8 |

| Stage | Why the last agent was last |
| --- | --- |
| `scan` | host242: a slower machine: 65% of the median speed |
| `scan_journals` | host141: more work: 1.4 times the mean |
| `settle-names` | host165: more work: 1.7 times the mean; a slower machine: 44% of the median speed |
| `trace-paths` | host204: more work: 2.4 times the mean; waited for OSDs 72% of its time; all agents waited most for host204 |
| `digest_replicas` | host473: its OSDs used 14.3 CPU s, against 8.1 |
| `merge.manifests.eb162fe1199acda2` | host260: a slower machine: 33% of the median speed; waited for OSDs 80% of its time; all agents waited most for host260 |
| `remove_former_primaries.write_objects` | host134: a slower machine: 57% of the median speed; waited for OSDs 84% of its time; all agents waited most for host482 |
| `write_objects` | host90: a slower machine: 64% of the median speed; its OSDs used 5.8 CPU s, against 3.5; waited for OSDs 96% of its time; all agents waited most for host482 |
| `write_statistics` | host471: its OSDs used 7.0 CPU s, against 2.7; waited for OSDs 97% of its time; all agents waited most for host482 |

## What stands in the way

The time is 28 times the limit. Even with no waiting, the 94 s of CPU time per core would be 8 times the limit, and the agent has a seventh of it.

| Seconds of run 3 | Cause, and its measurement | What would remove it |
|---|---|---|
| 108 | The tail, from 90% to the last host. In `settle-names`, `digest_replicas`, `merge.manifests` and `write_statistics` it is 11 to 16 s each | A slow host's OSD must read and write its own copies, so only fewer operations help. `settle-names` had a tail in every run, probably from the directory of 2 million entries |
| 35, to 90% | `digest_replicas` reads all keys of both copies of each changed dirfrag | Compare only the touched keys of a dirfrag that is consistent in itself. That weakens a guarantee, and was not built. Reading the replicas' devices costs the whole pool, which by estimate is slower in production |
| 36, to 90% | 5 million writes, at 1.4 ms for each copy | Leaving ancestors' statistics to the MDS, which makes quotas lag |
| 30, to 90% | `trace-paths` makes 3.3 million remote lookups of directory rows. `cut-cycles` and `place-inodes` make over 200 serial rounds | Joins by depth, at a barrier of about 1 s each |
| 29 | Outside any stage. By reading, one process probes each of 16,384 PGs in the preflight, before the scan and before the first write | Tasks for the probes |
| 24 | One thread decodes 840,000 entries of one journal, and waits for half of the time | Reading during the decoding, and starting before the pools are listed |

`preflight` estimated 5.5 s. It counts only the scan and the planner's CPU time.

## The faults

Five agents were killed and five paused while they computed. The coordinator was killed in the scan, and its successor 89 s later. When the publication began, one host's OSD and agent
were stopped for good; its virtual machine was not destroyed. They added 183 s:

| Seconds | Cause |
|---|---|
| 73 | An agent died early in the scan, and nothing restarted it. The others read its OSD's 461,420 objects through librados |
| 29 | `resolve-inodes` then sent 75,627 requests to that OSD. By reading, they are the sizes that only the device path returns with the scan |
| 27 | The publication waited until the failed OSD was marked down |
| 38 | A longer tail in `digest_replicas`, which run 2 had without faults |

Reading a dead agent's PGs from their replicas' devices would remove the first two. It was not built.

**The reopening then took 482 s,** of which 468 were `compare_objects`. The script had replaced the failed OSD, and each OSD that has peered has all of its PGs
compared, then through librados. [That comparison now uses the devices](outside-writers.md), which was measured on one host only. The other 14 s are the only measurement of a reopening at this size.

## A job that replaces another

In run 2, each of 64 tasks of `scan_lost_objects` waited about 21 s for one OSD. By reading, each loads the whole log of the earlier job from it. The stage took 43 s,
and the merge of the manifests before it 17 s, in 22 tasks. `cleanup` after `undo` avoids both, but also the evidence of objects lost in between.

## Wrong guesses

- **"The rehearsal's journals are as small as they look."** Their length grows with the renames, and no stage divided it. They were 3 s of 56 on 31 hosts, and 98 s of 468 here.
- **"A slow host stays slow."** A few did, but the sample at a job's start mostly names others each time.
- **"Hosts fail every few minutes."** Four did in [the run of 0.1.0](many-hosts.md), and none here.

## The projection

Production has 7,488 data OSDs on hard drives of 150 IOPS and 150 MiB/s, and 192 metadata OSDs on 16 servers with 1 GB/s each. Each OSD gets one core, and pools have 3 replicas.
Thirty snapshots with 1% churn add 30% to the 3.2 billion files. The low case has 2 objects per file, 0.2 billion directories and 12 million rewritten objects; the high case has 19, 1 billion and 15 million.

| Row | Quantity | Rate | Source of the rate |
|---|---|---|---|
| Devices, metadata | 24 to 32 million records per OSD | 9.4 µs each | The median host of run 1 |
| Devices, data | 1.1 to 10.6 million objects of 5 KB per OSD | 78% of the bandwidth | [Capped disks](rehearsal.md#productions-layout) |
| librados, data | The same objects | 560 per second | [A capped disk](osd-scan.md) |
| librados, metadata | 1 to 5.2 million dirfrags per OSD | 1,470 per second on flash; 105 (low) or 32 (high) on a hard drive | [Production's layout](rehearsal.md#through-librados); two runs of 0.1.0 on a capped disk, with different cache sizes |
| State | 0.6 to 1 TB of evidence, written twice, and up to 0.6 TB of manifests | The 16 servers' network; half of that on hard drives | 19 GB for run 2's scan; assumed |
| Journals, lookups, barriers | The same damage | 169 s | Run 3, which had more inodes per core |
| Reads for snapshots | Devices: 0.018 seeks per file. librados: 6.5 operations per file, which counts the scan again | 150 and 560 per second | Capped disks; counted at 8 objects per file |
| Repairs on flash | 63,000 to 78,000 objects per OSD | 9.8 ms each: a read, 3 digests and 3.5 writes | The median host of run 3 |
| Repairs on hard drives | The same | 18 seeks each | Assumed |

The [totals](../docs/performance.md#projection-for-32-billion-files) are lower than those projected from 0.1.0 only on flash. That projection had 4.4 million rewritten objects, no snapshots and no comparison of replicas.
