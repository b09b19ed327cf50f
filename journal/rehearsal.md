# Rehearsing the run on 1,000 hosts

## The questions

A run on 1,000 hosts can be paid for once, and lasts at most 50 minutes. One machine cannot answer these:

1. Does `bench/hosts/full_run.py` finish unattended with the stand-in's load per host, also when a host is destroyed
   in each step? How long does each step take?
2. Where does the recovery's time go when each host has one core, which its OSD, its agent and its network share?
3. With production's layout and disks of 150 IOPS and 150 MiB/s, does the device scan reach half of the bandwidth, and how long
   does the whole recovery take on that path and through librados?

## The limit

`time_table.py` counts the least CPU time that a phase's work needs without a network, and divides it by the cores of the storage hosts.
The unit costs were measured on one machine with 32 Xeon cores and Ceph 16.2.15.

| Phase | Work | CPU time |
|---|---|---|
| `scan` | Each object and dentry | 4.1 µs |
| `resolve`, `connect` | Each inode | 4.7 µs each: 16 s for 1.7 million inodes, in equal halves |
| `plan` | One read of each changed object | 70 µs in the agent, and 100 µs in the OSD |
| `publish` | One write of each changed object | 70 µs in the agent, and 190 µs in each replica's OSD |

The other phases have no limit, since a recovery could do without their work.

## The hosts

All figures below are single runs on real Ceph 16.2.15 with 2 replicas. The hosts are virtual machines with AMD EPYC cores and 4 GiB
per core. Their traffic is tunnelled in user space on those cores, so it is slower than on a real network, and counts as "Kernel, other".
"Stolen" is time that the hypervisor gave to others. The state pool exists beforehand, and a manager runs.

## The stand-in on 31 hosts

Each host has one core, one OSD and 200,000 objects: `--pgs 256 --generate-options '--seed 611 --objects 6200000'`, with warm caches.
The product is the first with the new engine and the device scan. 136,949 objects were changed.

The recovery took **62.2 s**, against a limit of 5.9 s. 4.4 s were outside any stage. 31 storage hosts with 31 cores gave samples. Their CPU speeds were 84% to 109% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 1.4 |  | 0.2 | 1.1 | 1.3 | 1.4 | 34 | 8.2 | 41.0 |
| **scan** | 8.0 | 1.6 | 4.3 | 4.7 | 7.2 | 8.0 | 186 | 49.2 | 229.4 |
| `scan` | 6.2 |  | 3.9 | 4.3 | 5.5 | 6.2 | 13 | 65.5 | 326.2 |
| **resolve** | 2.7 | 0.8 | 1.2 | 1.9 | 2.3 | 2.7 | 1116 | 32.8 | 327.7 |
| `resolve-inodes` | 2.2 |  | 1.0 | 1.5 | 1.7 | 2.2 | 806 | 32.8 | 327.7 |
| **connect** | 3.5 | 0.8 | 1.9 | 3.0 | 3.3 | 3.5 | 2339 | 20.5 | 114.7 |
| **plan** | 25.9 | 0.8 | 12.0 | 18.4 | 22.2 | 25.9 | 5566 | 41.0 | 163.8 |
| `build-objects` | 2.0 |  | 1.2 | 1.4 | 1.8 | 2.0 | 5267 | 41.0 | 163.8 |
| `compare_replicas` | 21.8 |  | 10.3 | 16.0 | 18.4 | 21.8 | 39 | 16.4 | 49.2 |
| **check** | 2.8 |  | 1.5 | 2.5 | 2.8 | 2.8 | 5911 | 28.7 | 458.8 |
| `read_repaired_versions.2defcde46a0ac4ab` | 2.2 |  | 1.3 | 2.1 | 2.2 | 2.2 | 4809 | 28.7 | 458.8 |
| **publish** | 8.6 | 2.0 | 4.2 | 5.8 | 7.1 | 8.6 | 3933 | 81.9 | 786.4 |
| `write_objects` | 6.3 |  | 3.4 | 3.9 | 5.0 | 6.3 | 3071 | 81.9 | 786.4 |
| **reopen** | 4.9 |  | 2.1 | 2.8 | 4.1 | 4.9 | 1753 | 49.2 | 163.8 |
| `write_statistics` | 3.2 |  | 1.9 | 2.4 | 2.9 | 3.2 | 1738 | 49.2 | 163.8 |
| **All stages** | 57.8 | 5.9 | 27.4 | 40.3 | 50.3 | 57.8 | 20837 | 41.0 | 163.8 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 2% | 5% | 2% | 6% | 0% | 2% | 83% | 88% | 72% | 1% | 70 | 3.3 | 3.4 |
| **scan** | 43% | 3% | 2% | 8% | 4% | 3% | 37% | 43% | 10% | 6% | 520 | 100.1 | 4.8 |
| `scan` | 56% | 3% | 2% | 8% | 5% | 3% | 24% | 33% | 5% | 8% | 634 | 130.8 | 3.9 |
| **resolve** | 17% | 8% | 6% | 19% | 0% | 5% | 46% | 42% | 69% | 3% | 270 | 5.6 | 11.8 |
| `resolve-inodes` | 18% | 7% | 6% | 19% | 0% | 5% | 44% | 43% | 67% | 3% | 277 | 6.5 | 14.5 |
| **connect** | 15% | 8% | 9% | 22% | 0% | 5% | 41% | 48% | 66% | 2% | 159 | 0.2 | 10.1 |
| **plan** | 6% | 16% | 12% | 17% | 0% | 6% | 43% | 34% | 7% | 1% | 34 | 0.4 | 9.8 |
| `build-objects` | 13% | 21% | 15% | 15% | 0% | 7% | 29% | 29% | 73% | 2% | 116 | 0.3 | 3.3 |
| `compare_replicas` | 6% | 17% | 13% | 18% | 0% | 6% | 41% | 29% | 0% | 0% | 18 | 0.2 | 10.9 |
| **check** | 6% | 13% | 11% | 22% | 0% | 8% | 40% | 24% | 86% | 1% | 83 | 0.8 | 3.1 |
| `read_repaired_versions.2defcde46a0ac4ab` | 6% | 14% | 12% | 26% | 0% | 9% | 32% | 10% | 87% | 1% | 90 | 0.9 | 3.3 |
| **publish** | 5% | 25% | 9% | 17% | 1% | 6% | 37% | 41% | 92% | 9% | 1236 | 0.6 | 3.9 |
| `write_objects` | 3% | 34% | 11% | 17% | 1% | 7% | 27% | 37% | 97% | 12% | 1663 | 0.1 | 2.1 |
| **reopen** | 3% | 23% | 8% | 14% | 1% | 5% | 46% | 68% | 91% | 8% | 1036 | 1.1 | 2.9 |
| `write_statistics` | 3% | 32% | 10% | 16% | 1% | 5% | 32% | 60% | 94% | 11% | 1401 | 0.1 | 2.1 |
| **All stages** | 12% | 15% | 9% | 16% | 1% | 5% | 42% | 41% | 35% | 3% | 378 | 15.1 | 7.3 |

| Stage | Why the last agent was last |
| --- | --- |
| `scan` | host13: no outlier |
| `resolve-inodes` | host7: its OSDs used 0.2 CPU s, against 0.1; waited for OSDs 53% of its time; all agents waited most for host15 |
| `build-objects` | host7: its OSDs used 0.6 CPU s, against 0.4; waited for OSDs 71% of its time; all agents waited most for host25 |
| `compare_replicas` | host25: no outlier |
| `write_objects` | host13: its OSDs used 2.9 CPU s, against 1.7; waited for OSDs 97% of its time; all agents waited most for host13 |
| `write_statistics` | host13: its OSDs used 1.3 CPU s, against 0.9; waited for OSDs 94% of its time; all agents waited most for host9 |
| `read_repaired_versions.2defcde46a0ac4ab` | host21: waited for OSDs 86% of its time; all agents waited most for host25 |

**The bottleneck was `compare_replicas`,** which read each changed dirfrag whole, until both OSDs had answered by chance: 200 MB sent
per host. Its requests bypass the store's counters, and the simulation omits it, so no earlier figure had shown it.

With the faults the recovery took 183.5 s, or **121 s more, against a limit of 60 s**. The digests and the audit logs were equal, the
ground-truth check passed, and 91 subtrees scrubbed clean.

| Fault | Seconds lost |
|---|---|
| The coordinator, its successor and two agents | 20 |
| A host that stopped when publication began: the heartbeat grace | 32 |
| The coordinator lost its lease meanwhile. Its successor compared the objects of all PGs that the job had written, through librados | 64 |

The script then marked that OSD out. During the backfill `verify` took 158 s instead of 7.7, and the reopening 69 s, nearly all in
`compare_objects`. So the script now leaves a failed OSD in, unless another failure is likely to lose a PG.

## Production's layout

Five hosts have 4 cores and 3 OSDs each. Two hold the metadata and state pools. The disk of each of the other three is capped at
450 IOPS and 450 MiB/s, which its three OSDs share. The OSDs were restarted with full WALs, and the page caches dropped.
The options are `--seed 612 --objects 3000000 --snapshots 30 --hard-link-percent 1 --second-pool`: 5.0 million objects, of which 69,278 were
changed. The product is 7a5ed5c3, whose `compare_replicas` reads each copy once. The tree passed the ground-truth check.

The recovery took **126.8 s**, against a limit of 11.3 s. 5.5 s were outside any stage. 5 storage hosts with 20 cores gave samples. Their CPU speeds were 86% to 102% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 2.0 |  | 0.6 | 2.0 | 2.0 | 2.0 | 140 | 14.3 | 163.8 |
| **scan** | 15.6 | 7.9 | 3.1 | 13.8 | 15.6 | 15.6 | 448 | 28.7 | 229.4 |
| `scan` | 12.0 |  | 2.8 | 11.1 | 12.0 | 12.0 | 36 | 131.1 | 723.3 |
| **resolve** | 3.7 | 0.6 | 1.3 | 3.4 | 3.7 | 3.7 | 1593 | 32.8 | 327.7 |
| **connect** | 38.2 | 0.6 | 4.0 | 37.9 | 38.2 | 38.2 | 17292 | 98.3 | 917.5 |
| `place-inodes` | 32.9 |  | 3.3 | 32.7 | 32.9 | 32.9 | 13962 | 98.3 | 917.5 |
| **plan** | 39.5 | 0.6 | 8.4 | 39.2 | 39.5 | 39.5 | 23661 | 20.5 | 327.7 |
| `plan_system_objects` | 3.9 |  | 0.8 | 3.9 | 3.9 | 3.9 | 11 | 20.5 | 305.1 |
| `build-objects` | 16.8 |  | 3.0 | 16.8 | 16.8 | 16.8 | 21144 | 20.5 | 327.7 |
| `compare_replicas` | 20.4 |  | 5.0 | 20.3 | 20.4 | 20.4 | 68 | 28.7 | 98.3 |
| **check** | 2.9 |  | 0.6 | 2.9 | 2.9 | 2.9 | 17524 | 28.7 | 163.8 |
| **publish** | 12.7 | 1.6 | 2.9 | 12.5 | 12.7 | 12.7 | 10529 | 114.7 | 1310.7 |
| `write_objects` | 10.8 |  | 2.5 | 10.7 | 10.8 | 10.8 | 9262 | 114.7 | 1310.7 |
| **reopen** | 6.6 |  | 1.5 | 6.2 | 6.6 | 6.6 | 5444 | 81.9 | 327.7 |
| `write_statistics` | 5.7 |  | 1.4 | 5.6 | 5.7 | 5.7 | 5407 | 81.9 | 327.7 |
| **All stages** | 121.3 | 11.3 | 22.3 | 117.9 | 121.3 | 121.3 | 76631 | 20.5 | 327.7 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 24% | 2% | 1% | 0% | 38% | 15% | 19% | 77% | 77% | 25% | 505 | 451.7 | 4.3 |
| **scan** | 15% | 2% | 1% | 2% | 18% | 11% | 52% | 44% | 18% | 12% | 337 | 144.4 | 8.2 |
| `scan` | 18% | 2% | 1% | 2% | 23% | 11% | 44% | 33% | 13% | 14% | 388 | 185.4 | 7.7 |
| **resolve** | 24% | 3% | 3% | 4% | 0% | 11% | 55% | 29% | 54% | 9% | 312 | 14.8 | 20.0 |
| **connect** | 3% | 3% | 2% | 2% | 35% | 10% | 45% | 5% | 95% | 6% | 287 | 1.8 | 1.6 |
| `place-inodes` | 3% | 3% | 2% | 2% | 40% | 9% | 41% | 2% | 97% | 5% | 308 | 2.0 | 0.7 |
| **plan** | 4% | 7% | 7% | 3% | 6% | 13% | 60% | 23% | 40% | 2% | 96 | 1.0 | 14.8 |
| `plan_system_objects` | 5% | 8% | 7% | 0% | 38% | 14% | 28% | 95% | 87% | 5% | 337 | 4.6 | 6.4 |
| `build-objects` | 3% | 6% | 6% | 2% | 13% | 13% | 56% | 30% | 93% | 3% | 157 | 1.2 | 5.6 |
| `compare_replicas` | 3% | 8% | 8% | 5% | 0% | 12% | 63% | 16% | 1% | 1% | 31 | 0.6 | 22.6 |
| **check** | 4% | 8% | 7% | 2% | 1% | 14% | 65% | 35% | 83% | 4% | 133 | 2.3 | 6.7 |
| **publish** | 3% | 12% | 5% | 3% | 17% | 14% | 47% | 19% | 94% | 19% | 1360 | 2.2 | 6.1 |
| `write_objects` | 1% | 14% | 5% | 3% | 20% | 15% | 43% | 18% | 97% | 21% | 1535 | 1.4 | 3.9 |
| **reopen** | 2% | 12% | 5% | 4% | 1% | 12% | 64% | 35% | 94% | 17% | 1541 | 2.9 | 7.5 |
| `write_statistics` | 1% | 14% | 5% | 4% | 1% | 12% | 62% | 32% | 96% | 18% | 1743 | 0.1 | 5.3 |
| **All stages** | 6% | 6% | 4% | 3% | 18% | 12% | 52% | 22% | 69% | 8% | 413 | 27.9 | 8.2 |

| Stage | Why the last agent was last |
| --- | --- |
| `scan` | host5: no outlier |
| `place-inodes` | host5: its disks served 14658 requests; waited for OSDs 97% of its time; all agents waited most for host5 |
| `plan_system_objects` | host1: the only agent with a task; its OSDs used 2.8 CPU s, against 0.6; waited for OSDs 87% of its time; all agents waited most for host1 |
| `build-objects` | host3: waited for OSDs 98% of its time; all agents waited most for host2 |
| `compare_replicas` | host1: its OSDs used 14.3 CPU s, against 0.8 |
| `write_objects` | host4: waited for OSDs 97% of its time; all agents waited most for host2 |
| `write_statistics` | host3: waited for OSDs 98% of its time; all agents waited most for host2 |

- The rates are means over all five hosts. Each data host read 4.4 GiB in about 13 s: **78% of its bandwidth**, and all of it in the first 5 s.
- **The bottleneck is `place-inodes`.** It made 70,000 requests, which cost 14,000 seeks on each data host. On the stand-in, without snapshots,
  hard links or a second pool, it takes 0.6 s.
- Generation took 1,218 s: one host lost half of its CPU time to the hypervisor, and a first attempt at cold caches, a BlueStore cache of
  64 MiB, doubled the time of a segment until it was removed. Real-time scheduling of the OSDs did not help on 4 cores.

### Through librados

After `undo` and another restart, `--scan-path agent` took **365.5 s**, with the same digest and audit log. The reopening took 6.3 s, and 80 subtrees
scrubbed clean.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 1.0 |  | 0.1 | 0.4 | 1.0 | 1.0 | 138 | 4.1 | 114.7 |
| **scan** | 235.2 | 2.2 | 76.8 | 234.9 | 235.2 | 235.2 | 1874083 | 28.7 | 131.1 |
| **resolve** | 24.0 | 0.6 | 10.2 | 23.6 | 24.0 | 24.0 | 135946 | 28.7 | 196.6 |
| **connect** | 13.5 | 0.6 | 3.4 | 13.1 | 13.5 | 13.5 | 17735 | 14.3 | 81.9 |
| **plan** | 51.7 | 0.6 | 10.0 | 51.2 | 51.7 | 51.7 | 23077 | 24.6 | 114.7 |
| **check** | 3.9 |  | 0.6 | 3.8 | 3.9 | 3.9 | 17117 | 28.7 | 163.8 |
| **publish** | 18.1 | 1.6 | 3.3 | 17.7 | 18.1 | 18.1 | 13346 | 98.3 | 393.2 |
| **reopen** | 12.6 |  | 1.9 | 12.3 | 12.6 | 12.6 | 5846 | 98.3 | 262.1 |
| **All stages** | 360.0 | 5.6 | 106.3 | 357.1 | 360.0 | 360.0 | 2087288 | 28.7 | 131.1 |

**This does not show a hard drive's limit.** A data host read only about 1 GiB, which its page cache then kept, and the hosts waited for disks 1% of
the time. They computed or sent 32% of it, lost 20% to the hypervisor, and otherwise waited for the slowest host. The librados path on
disks needs a database that exceeds the host's memory.

## The stand-in again

The same 31 hosts' layout, with seed 613 and the product 685f26ae. Its `compare_replicas` reads each copy once, independent stages overlap, and a
takeover no longer compares the pools. The device readers now start during `fence`.

The recovery took **55.8 s**, against a limit of 5.9 s. 3.5 s were outside any stage. 31 storage hosts with 31 cores gave samples. Their CPU speeds were 87% to 104% of the median.

| Seconds | Time | Limit | CPU per core | 50% done | 90% done | Last done | Requests per host | Median ms | Slowest 1% ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 3.0 |  | 2.0 | 2.1 | 2.9 | 3.0 | 34 | 16.4 | 81.9 |
| **scan** | 8.0 | 1.6 | 3.5 | 5.0 | 7.1 | 8.0 | 199 | 49.2 | 196.6 |
| `scan` | 4.8 |  | 2.9 | 3.1 | 3.9 | 4.8 | 16 | 131.1 | 524.3 |
| `scan_journals` | 3.2 |  | 0.6 | 1.9 | 3.2 | 3.2 | 6 | 14.3 | 131.1 |
| **resolve** | 2.6 | 0.8 | 1.5 | 2.1 | 2.5 | 2.6 | 1098 | 49.2 | 327.7 |
| `resolve-inodes` | 2.0 |  | 1.2 | 1.7 | 1.9 | 2.0 | 802 | 49.2 | 327.7 |
| **connect** | 4.0 | 0.8 | 2.4 | 3.7 | 3.9 | 4.0 | 2427 | 28.7 | 131.1 |
| `trace-paths` | 2.1 |  | 1.3 | 1.9 | 2.0 | 2.1 | 1327 | 28.7 | 131.1 |
| **plan** | 18.5 | 0.8 | 9.8 | 15.3 | 17.2 | 18.5 | 5589 | 49.2 | 196.6 |
| `plan_system_objects` | 2.1 |  | 1.5 | 1.3 | 2.1 | 2.1 | 4 | 57.3 | 241.5 |
| `build-objects` | 2.9 |  | 1.6 | 1.8 | 2.3 | 2.9 | 5302 | 49.2 | 196.6 |
| `compare_replicas` | 14.7 |  | 7.9 | 12.7 | 14.0 | 14.7 | 32 | 20.5 | 40.9 |
| **check** | 1.9 |  | 0.9 | 1.4 | 1.7 | 1.9 | 6422 | 20.5 | 98.3 |
| **publish** | 9.9 | 2.0 | 5.7 | 7.4 | 9.2 | 9.8 | 4673 | 57.3 | 262.1 |
| `remove_former_primaries.write_objects` | 2.5 |  | 1.6 | 1.9 | 2.4 | 2.5 | 1387 | 57.3 | 655.4 |
| `write_objects` | 5.6 |  | 3.3 | 3.9 | 5.1 | 5.6 | 2573 | 57.3 | 262.1 |
| **reopen** | 4.5 |  | 2.4 | 3.0 | 4.1 | 4.5 | 1778 | 49.2 | 196.6 |
| `write_statistics` | 3.6 |  | 2.2 | 2.7 | 3.4 | 3.6 | 1764 | 49.2 | 196.6 |
| **All stages** | 52.3 | 5.9 | 28.1 | 40.1 | 48.7 | 52.3 | 22219 | 49.2 | 196.6 |

| Until 90% done | Agent | OSD | Messenger | Kernel, other | On disk | Stolen | Idle | Threads without a task | Tasks waiting for OSDs | Disk busy | IOPS | Read MiB/s | Sent MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **fence** | 55% | 4% | 1% | 6% | 5% | 2% | 29% | 89% | 72% | 12% | 833 | 219.5 | 1.8 |
| **scan** | 28% | 4% | 3% | 12% | 0% | 3% | 50% | 58% | 20% | 2% | 144 | 1.6 | 7.8 |
| `scan` | 48% | 5% | 3% | 14% | 0% | 5% | 25% | 38% | 13% | 3% | 182 | 1.1 | 10.5 |
| `scan_journals` | 4% | 3% | 2% | 9% | 0% | 2% | 80% | 98% | 72% | 1% | 97 | 2.2 | 4.6 |
| **resolve** | 23% | 8% | 7% | 22% | 0% | 7% | 34% | 34% | 55% | 3% | 241 | 5.2 | 10.9 |
| `resolve-inodes` | 26% | 7% | 7% | 23% | 0% | 8% | 29% | 30% | 53% | 3% | 247 | 5.9 | 13.4 |
| **connect** | 16% | 8% | 9% | 26% | 0% | 4% | 37% | 46% | 62% | 2% | 146 | 0.2 | 7.6 |
| `trace-paths` | 17% | 8% | 10% | 29% | 0% | 5% | 30% | 40% | 65% | 2% | 112 | 0.1 | 10.7 |
| **plan** | 7% | 17% | 13% | 19% | 0% | 5% | 39% | 29% | 10% | 1% | 44 | 0.5 | 9.0 |
| `plan_system_objects` | 15% | 20% | 16% | 20% | 0% | 8% | 21% | 93% | 58% | 2% | 136 | 1.3 | 8.0 |
| `build-objects` | 12% | 20% | 15% | 18% | 0% | 7% | 28% | 46% | 73% | 2% | 117 | 0.4 | 5.4 |
| `compare_replicas` | 6% | 17% | 13% | 19% | 0% | 5% | 40% | 24% | 0% | 0% | 22 | 0.3 | 9.6 |
| **check** | 8% | 16% | 13% | 11% | 0% | 2% | 49% | 53% | 78% | 1% | 112 | 1.4 | 3.8 |
| **publish** | 5% | 26% | 10% | 20% | 1% | 6% | 33% | 33% | 91% | 10% | 1097 | 0.5 | 3.3 |
| `remove_former_primaries.write_objects` | 4% | 28% | 11% | 20% | 1% | 5% | 31% | 28% | 94% | 11% | 1217 | 0.2 | 1.9 |
| `write_objects` | 3% | 30% | 11% | 19% | 1% | 6% | 30% | 33% | 96% | 12% | 1310 | 0.0 | 1.7 |
| **reopen** | 3% | 27% | 9% | 17% | 1% | 4% | 39% | 62% | 91% | 10% | 1088 | 1.3 | 3.0 |
| `write_statistics` | 2% | 32% | 11% | 18% | 1% | 5% | 31% | 58% | 94% | 12% | 1289 | 0.1 | 1.9 |
| **All stages** | 14% | 15% | 9% | 17% | 1% | 5% | 39% | 43% | 43% | 4% | 415 | 14.1 | 6.6 |

| Stage | Why the last agent was last |
| --- | --- |
| `scan` | host18: no outlier |
| `scan_journals` | host11: waited for OSDs 89% of its time; all agents waited most for host22 |
| `resolve-inodes` | host18: waited for OSDs 52% of its time; all agents waited most for host8 |
| `trace-paths` | host8: waited for OSDs 65% of its time; all agents waited most for host18 |
| `plan_system_objects` | host10: waited for OSDs 53% of its time; all agents waited most for host27 |
| `build-objects` | host18: waited for OSDs 69% of its time; all agents waited most for host8 |
| `compare_replicas` | host20: no outlier |
| `remove_former_primaries.write_objects` | host18: waited for OSDs 94% of its time; all agents waited most for host11 |
| `write_objects` | host31: its OSDs used 2.2 CPU s, against 1.5; waited for OSDs 97% of its time; all agents waited most for host17 |
| `write_statistics` | host19: waited for OSDs 95% of its time; all agents waited most for host11 |

| Agent threads, in the order of the runs | 2 (default) | 4 | 8 | 2 |
|---|---|---|---|---|
| Seconds | 55.8 | 61.2 | 67.5 | 63.1 |
| The median host's busy share in `write_objects`, until half had finished | 73% | 77% | 77% | 79% |

**More threads were a wrong guess.** The idle share suggested them, but these hosts show at most about 90% even while they generate. What stands
in the way is CPU time per request: 28 s per host against a limit of 5.9, of which the agent has a quarter. `compare_replicas` is the largest part.

With the faults the last recovery took 106.5 s, or **43 s more**. The digests and audit logs were equal, and the ground-truth check and the scrub passed.
**The reopening then took 70 s,** 64 of them in `compare_objects`, after the failed OSD had been replaced and its backfill had ended. With no
failure it took 6 s on production's layout. Faults therefore add about 107 s if the reopening counts. It was not timed with the OSD left in.

## Destroyed hosts

24 hosts with 100,000 objects each, and the product 685f26ae. The hosts were destroyed one at a time, and the script ran to its end.

| Destroyed during | Host | Seconds of that step | Result |
|---|---|---|---|
| `place` | Storage | | **The script stalled:** the OSD was marked down only after the script had looked for such OSDs. It now looks while it waits. The operator's script was restarted with that fix |
| `generate` | Storage | 123 | The others finished its shard |
| `recover`, before publication | Storage | 142 | 35 s of heartbeat grace, 33 s in `compare_replicas`, and 44 s in `compare_objects` |
| `check` | Storage, and monitor 0 | 116 | Passed, with the exact counts |
| `undo` | The operator's | 55 | Host 1 took over, and ran the remaining steps |
| `reopen` | Storage | 81 | All ranks became active, and the scrub was clean |
| `verify`, in another trial on 12 hosts | Storage | 39 | The command exited with 1 after a timeout of 30 s, and its repetition passed |

No host was lost during `scrub`. Restoring a host's replicas took 24 to 40 s, and about 50 s with 200,000 objects.

The digests were equal, but **that trial failed,** for two reasons:

- One agent's fault was due after the recovery's end, because it was timed by the slower first recovery. A fault now comes at the latest when the
  host fails. The trial on 12 hosts has that change, and passed.
- **The audit logs differed, which was a bug of the product,** [since fixed](bad-primary-copies.md#digests-on-several-hosts). The first log was lost with the operator's host, so the cause is inferred, and was
  then reproduced by itself. `ReplicaComparison` counts an OSD that is down when the job begins as an earlier failure, even if it is out and has no PG.
  Another OSD that fails during the job then leaves `replica-unreadable` findings: 26 in the reproduction. Such an OSD also makes each job wait until it is 30 s old.

## The cost of 1,000 hosts

**Estimated.** The factors allow for the slowest of 1,000 hosts, and for the tunnel's delay to idle peers.

| Minutes | Measured on 31 hosts | Estimate | Basis |
|---|---|---|---|
| Starting the hosts | 1 | 11 | |
| Starting Ceph, and `place` | 0.7 | 3 | Ceph took 70 s to start on 1,000 hosts; 20,480 PGs are then moved |
| `generate` | 3.0 | 6 | Twice |
| `recover` | 1.0 | 3 | Three times |
| `verify`, twice | 0.3 | 1.5 | Five times |
| `check` | 0.8 | 5 | One thread exports the audit log. It took under 10 s, and will be 32 times as long |
| `undo` | 0.5 | 1.5 | Three times |
| `faults` | 1.8 | 4.5 | `recover`, and twice what the faults added |
| `reopen` | 1.2 | 1.5 | It compares one host's PGs |
| `scrub` | 0.2 | 5 | The audit log again |
| Collecting the results | | 1 | A storage host had 17 KB, and the operator's at most 53 KB |
| **Total** | **10.5** | **43** | |

That leaves 7 of 50 minutes, and each host that fails by itself costs about 2. The time is known once `recover` has ended, at minute 23, and its check at minute 29.
