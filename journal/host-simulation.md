# Measuring and simulating many hosts

**Problem.** A recovery took 39 s on 12 hosts, 113 s on 296 and 395 s on 996, with the same load per host. Those runs
recorded only stage times, so the causes were inferred from the code. The fault simulation could not test them: it charges one
delay per batch of any size. Machine time allows few runs of that size, so designs must be tried elsewhere first.

## Instruments

| Question | Choice | Rejected |
|---|---|---|
| Where to measure | In `BatchRunner`, now a template that librados and the simulation both instantiate | A store wrapper sees only whole batches, and would need a copy of the flow control |
| Whose operation it is | A thread-local observer, which the fiber scheduler swaps | The task's own store handle misses the publisher's writes, which use the backend's. A meter per process mixes in heartbeats |
| Local or remote | The coordinator stores the PG map once per job, in the object `job`, on which every agent depends already | Asking the monitors in each agent: 1,000 OSD maps, or one command per PG without `osdmaptool`. In each stage descriptor: 40 KB times 1,000 agents times 60 stages |
| Which OSD is slow | The time that a thread is blocked on each operation | Latency by OSD: results are taken in order, so one slow OSD makes all look slow. Completion callbacks cost a thread hop per operation |
| Where to keep it | Each report repeats the worker's totals. One summary per stage goes into the record `progress` | In each commit: the log would grow per task, and cancelled attempts would be missing |

An observer adds about 25 ns to an operation. The whole runner, with its clock reads, takes 110 ns on an empty channel (2 million
operations, three alternating runs). The PG map costs one `osdmaptool` run per pool and job, 36 ms each on a small map. A report without
attempts keeps its old encoding, because a coordinator of an earlier release must still decode the build id in it.

## Scaling the data

200 million objects cost 2,800 s of CPU time and 17 GB of runs, and the tasks of `trace-paths` would hold about 27 GB of blocks at once.

| Option | Result |
|---|---|
| Fewer intact objects, and all of the damage | Not built. 4.4 million rewritten objects need nearly all 10 million directories, so the data would shrink only about tenfold. |
| Fewer objects, with costs multiplied in the store alone | Not built. The directory table would have 1/64 of its blocks and fit into every task's cache, which hides the lookups. |
| Everything divided by K, including the engine's sizes, with probes for the missing operations | Chosen. It needs `get_data_scale` in the product, in about 15 lines. The scale is 1 there. |

12 hosts, where K = 1 is affordable:

| K | Seconds | Operations | `build-objects` | The two write stages | Real CPU seconds |
|---|---|---|---|---|---|
| 1 | 41.4 | 182,691 | 4.1 | 15.2 | 32 |
| 16 | 40.3 | 184,818 | 3.9 | 16.7 | 3.8 |
| 64 | 45.0 | 197,219 | 4.5 | 20.0 | 1.8 |

Task counts on 996 hosts, with K = 64, were not fitted: `resolve-inodes` 1,565 (real 1,499), `settle-names` 665 (474), `cut-cycles` 227 (226),
`place-inodes` 442 (404), `trace-paths` 592 (538), `build-objects` 1,506 (1,450). The directory rows are merged by 240 tasks (real: into about 250 runs).

What failed:

- **Journal bytes times K.** A scaled journal is one object, so one task read 32 times 4 MiB where 32 tasks share the real ones.
  `plan_system_objects` took 24 s on 48 hosts. Journal objects and records above 16 KiB now count once.
- **Probes outside tasks.** The preflight reads a sample of fixed size, which then took 80 ms times K.
- **All damage divided by K.** 47 directory renames reach too few tasks, so the directory rows were never merged. They now stay at two per host.
- **The same floor for name collisions.** One agent of `build-objects` then made 47,000 operations, against a mean of 5,800, and the stage took 48 s on
  996 hosts. Without that floor the most is 10,700.
- **Speed.** The aim was a few minutes for 1,000 hosts; it takes 11 on an overloaded machine, for 22 million operations. The profile is flat, and
  mostly cache misses. K does not reduce the operations. tcmalloc saves a third, and transparent huge pages no more than that.

## Calibration

One set of costs serves all three sizes. The simulation runs today's code, and the real runs were of 13edded, so the nine newer stages and
their merges are left out below. No real run was held back, so this is a fit and not a test.

| Parameter | Value | Source |
|---|---|---|
| Message, on each host | 250 µs, and 2 ns per byte | "About 1 ms of CPU per remote operation" |
| The same within a burst | 65 µs | Fitted to the 12 hosts |
| Round trip | 2 ms | Measured: 2 to 3 ms |
| Idle pair of hosts | After 10 s: 1 ms of CPU, and a mean delay of 30 ms | Fitted; no measurement exists |
| OSD read; write on each replica; scanned item | 150; 700; 10 µs | The first is measured (75 to 190 µs), the others estimated from the OSDs' CPU time and the scan on 296 hosts |
| Agent | 15 ns per byte of records | Fitted |
| Speeds | Log-normal, deviation 0.17 | The slowest of 270 hosts needed 1.6 times the median's time |
| Slow hosts | The slowest 0.3%, twice as slow again: none of 296, 2 of 996 | Fitted. So it is a parameter of the 996 hosts alone |

Seconds, real / simulated:

| Stage | 12 hosts, K = 1 | 296, K = 64 | 296, `--target-latency 0` | 996, K = 64 |
|---|---|---|---|---|
| `scan` | 12.6 / 6.0 | 8.3 / 7.8 | 6.3 / 7.8 | 37.1 / 18.6 |
| Merges of chains and evidence | none / none | | | 23.1 / 13.6 |
| `scan_ancestors` | 0.6 / 0.3 | | | 7.4 / 2.3 |
| `scan_journals` | under 0.5 / 0.3 | | | 7.6 / 18.5 |
| `resolve-inodes` | 1.7 / 1.1 | | | 23.5 / 6.9 |
| `settle-names` | 0.7 / 1.1 | | | 20.5 / 13.8 |
| `cut-cycles` | 0.6 / 0.7 | | | 11.7 / 5.5 |
| `place-inodes` | under 0.5 / 0.5 | | | 12.6 / 4.4 |
| `trace-paths` | 0.9 / 1.4 | 11.6 / 5.4 | 12.9 / 4.5 | 53.4 / 26.5 |
| `sum-statistics`, `route-changes` | under 1 / 1.7 | | | 13.8 / 24.4 |
| `build-objects` | 4.6 / 4.1 | 13.7 / 8.7 | 10.4 / 9.7 | 19.9 / 22.7 |
| The two write stages | 14.1 / 15.2 | 33.1 / 26.0 | 28.2 / 23.3 | 47.6 / 62.0 |
| Other stages, and time between stages | | 46.6 / 44.4 | 40.0 / 45.0 | 38 / 77.1 |
| **Total** | **39 / 36.5** | **113.3 / 92.3** | **97.8 / 90.3** | **316 / 296.3** |
| The newer stages | 4.9 | 10.2 | 10.0 | 27.1 |
| CPU seconds of the median host; of the busiest | | | 43.5; 65.9 / 41.6; 65.8 | |

Another schedule seed gives 92.1 s on 296 hosts, with `trace-paths` at 4.3 s.

**The totals agree partly because errors cancel.** On 996 hosts, the long stages of resolve and connect get 30 to 70% of their real time, and
`sum-statistics`, `route-changes`, the small stages and the gaps twice theirs. `trace-paths` gets half at both large sizes. So the simulation understates what a design gains by
removing lookups and tails, and overstates what it gains by removing barriers. The real scans on 12 and 996 hosts had the older class, with twice the CPU time.

Other costs that were tried on 996 hosts, both with the floor for collisions and 25 ns per byte:

| Idle delay; slow hosts | Total | `scan` | `settle-names` | `trace-paths` | Other stages and gaps |
|---|---|---|---|---|---|
| 60 ms after 10 s; none | 340 | 9.2 | 13.7 | 30.9 | 115 |
| 100 ms after 30 s, with 2 ms of CPU; 1.8 times | 382 | 16.4 | 29.7 | 18.2 | 132 |

Wrong guesses:

- **"One cost per message fits every size."** It gave 48 CPU seconds per host on 12 hosts, whose real run took 39 s. A few of them were the journal error above. Hence the lower cost within a burst.
- **"Idle peers explain the tails."** A longer delay mostly lengthens the small stages, which really took about 1 s each. Slow hosts lengthen the scan,
  the merges and the writes. Neither gives `resolve-inodes` its real tail, with 77% done in 5 s and the rest in 18 s more. The real hosts may have
  stalled at times, which the model lacks. The next real run has the instruments to tell.

## The causes, in numbers

Today's code with all its stages, simulated once each.

| Cause | 12 hosts | 296 | 996 |
|---|---|---|---|
| Whole command, s | 41.4 | 102.5 | 323.4 |
| Operations per host | 15,200 | 18,100 | 22,400 |
| **One window per process.** With `--target-latency 0`, s | | 100.3 (real gain: 14%) | 302.8 |
| `trace-paths`, `sum-statistics` and `route-changes`, with and without the window, s | | 9.2; 9.0 | 50.9; 30.9 |
| **A shuffle without topology.** Merge stages; their seconds | 1; 0.1 | 18; 9.7 | 19; 46.9 |
| Most peers of an agent in the merge of evidence; in `settle-names` | | 200; 296 | 583; 936 |
| Without the cost of idle peers, whole command, s | | 99.6 | |
| **Ancestor lookups.** Remote operations of `trace-paths` | 7,600 | 309,000 | 2,159,000 |
| Its most peers of an agent; serial rounds of an attempt | 12; 36 | 236; 70 | 598; 78 |
| **One dead host**, under a grace of 30 s: added seconds | | 31.1 (real: 32 of waiting) | 43.8 |
| **Repairs without locality.** `build-objects` and the write stages, s | 19.3 | 34.7 | 84.7 |
| Their operations; the local share | 118,000; 8% | 3.2 million; 0.4% | 11.4 million; 0.1% |

- On 296 and 996 hosts the window is at its floor of 2 in most long stages. Removing it gains little where one saturated host bounds the stage, as in
  the writes, and 40% in the lookups.
- On 996 hosts the median host computes for 58 s and the slowest for 179 s. Work is spread evenly over OSDs whatever their speed, so the 11 million
  remote operations of the repairs alone take 85 s there.
- 34 s on 996 hosts are outside any stage, 14 of them before the scan. They grow with the PG count, as the probes of the PG versions do.
- With the metadata and state pools on 16 of 640 hosts (12 OSDs and 32 cores each, 3 replicas, 128 million objects, and an assumed 25 µs per message),
  the recovery takes 143 s: the scan 31 s, and the write stages 34 s. The busiest host computes for 679 core seconds and the median for 13.
