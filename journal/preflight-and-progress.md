# Preflight and progress

## Capabilities for a pool that does not exist

A key without access to the state pool was noticed only after the pool had been created. An OSD cannot be probed for
an absent pool, a client cannot read its own ticket, and the monitors forbid deleting pools by default. So the
command reads its key with `auth get`. If it may not, it refuses and names both remedies. The price is that a key with
just `mon 'allow rw'` needs one more grant, or a pool that an administrator has created.

## Size and time without ceph-mgr

`ceph df` has no pool statistics without a manager. Object names are hashed, so a listing page is a random sample, and
its end position gives the density. Real Ceph 16.2.15, 4 OSDs, 3 agents with 2 threads each, one run on a host with a
load average near 55:

| | Preflight | Actual |
|---|---|---|
| Data objects | 2.01 million | 1,999,910 |
| Metadata objects | 99,500 | about 101,800 |
| Time | 50 s for the job with 4 agents | 52 s for `plan` with 3 |

The costliest step is `osdmaptool`, which maps the PGs: 4.4 s for 64,000 PGs on a flat map of 1,000 OSDs on that host.
The capability check had already run it once per pool. The pools are now surveyed concurrently.

## The command `preflight`

It uses the job's formula, with measured speeds in place of the constants: a second of reads for each pool, and half a second of sorting on all threads. No constant was
fitted to [the runs below](#the-speeds-and-the-runs-of-the-estimate). A device scan is not sampled, because its probe writes to the PG's log and its reader replays the WAL.

## Slow hosts

| Option | Result |
|---|---|
| One sample per host, against the median | Not built: a host that is sampled after the job has started looks slow |
| Slow in each of three rounds, against controls of the same round | It missed a slow host at the start of a job on a loaded machine, probably because one round had slow controls |
| Each host's fastest of five rounds | Chosen: other load only adds time |

With more than 37 hosts, a round of 16 objects each selects the 32 slowest and 5 typical ones. The test first delayed an OSD's dispatch, which also made the job's own reads
time out. It now sets `osd_max_pgls` to 1. The check has not run on many hosts.

## ETA

The first version divided the remaining share of the tasks by the mean pace. Every PG is one task, and the small PGs
of the metadata pool came first: at 5.7 s, with 36 s to go, the ETA was 10 s, and at 15.8 s, with 26 s to go, 14 s.
Weighting the tasks needs costs that the engine does not know, so the ETA now uses the pace of the latest third of the
stage. It is still too low until the cheap tasks have left that window.

## The display

Log messages come from any thread. The display leaves the cursor at its own first row, and on a terminal each message
starts by erasing the rest of the screen, so neither needs a lock.

Up to five lines of "no progress for N s" used to be printed whenever N changed. The scheduler now gives one reason for
all stalled tasks, and the log treats reasons that differ only in digits as the same.

## The speeds and the runs of the estimate

Object counts are extrapolated from about 1,000 listed objects per pool. The scan takes as long as the busiest OSD or as the threads, whichever is longer.
The rest has [unit costs](#the-repairs-and-the-barriers).

| Speed | `preflight` | The start of a job |
|---|---|---|
| An OSD through librados | Measured for each pool, in about a second | 32 dirfrags or 560 data objects per second on `hdd`, otherwise 4,000 or 20,000 |
| An OSD's devices | 25,000 dirfrags or 300,000 data objects per second, times the CPU's speed; on `hdd` at most 7,000 or 150,000 | The same |
| The CPU, as a factor | Measured on this host, in half a second, and assumed for the agents | 1 |

These runs of 0.4.0 were on real Ceph 16.2.15, with 4 OSDs on tmpfs and no agent, on a 32-core host with a load average of 95 to 180.

| Data objects | Scan path | `preflight` took | Estimate | `recover` took |
|---|---|---|---|---|
| 200,000 | Devices | 4.1 s | 10.8 s | 7.4 s |
| 200,000 | librados | 3.5 s | 10.7 s | 16.7 s |
| 2 million | Devices | 3.1 s | 17.8 and 26.3 s | 17.1 and 17.6 s |
| 2 million | librados | 3.1 s | 62.5 and 48.6 s | 92.8 and 53.1 s |

## The repairs and the barriers

That formula had only the scan and the planner's CPU time. It said 6 s for 332 s on 496 hosts, and 8 s for 148 s on 64. The preflight cannot know the damage, so it prints what it assumes.

| Term | Value | Source |
|---|---|---|
| Changed objects | One for 40 inodes, at most 15 million | 4.5 million for 170 million in the [stand-in](thousand-hosts.md), and the projection's high case |
| Each object, on one core | 12 µs on one host, and 24 µs on several | The phases from `scan` to `connect` on 64 one-core hosts |
| A changed object's read | 0.17 ms on one host, and 0.5 ms on several | The [limit's](rehearsal.md#the-limit) unit costs; the median of those 64 hosts |
| The write of each copy | 0.19 ms and 1.25 ms, on 1 to 4 cores for each OSD | The same |
| A changed object on hard drives | 18 seeks | Assumed |
| The slowest host | A tenth more for each doubling of the hosts | The last host took about 1.5 times the median on 64, and twice on 496 |
| 45 barriers | 35 ms times the square root of the hosts | About 0.3 s on 64 hosts, and 0.8 s on 496 |
| The longest journal, beside the scan | 60 MB/s | 75 MB/s of busy time on 496 hosts. Only the command `preflight` reads the headers |

The costs for several hosts come from virtual machines whose OSD, agent and tunnel share a core, so they probably overstate a real server's. They were taken from the runs of 148 s and 332 s, and the 4.7 s of one host were known.

| Real Ceph 16 | The model, at a CPU speed of 1 | `recover` took |
|---|---|---|
| 2 million objects, one host with 32 cores (0.4.0) | 4.5 s | 4.7 s |
| 25.8 million, 64 one-core hosts (c5a5dab5) | 74 s | 78 s |
| 200 million, 496 one-core hosts (900e339f), measured after the constants were set | 108 s | 135 s |

The start of that last job printed 76 s, because it counted each host's two threads as cores. It now counts the cores.

Test: `PreflightTimeTest`.
