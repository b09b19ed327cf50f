# The readers' memory on a server with many OSDs

## The problem

Beside a reader, the tasks of a scan use at most 45% of the memory limit, and its cursors 5 MiB per thread. So the first design gave the
readers a quarter of the limit, and at least 64 MiB each: four at once by default. It was measured on compacted OSDs. A running OSD has up to 1 GiB
of WAL, and then 8 OSDs replayed theirs about 100 times: a scan of 2 million objects read 50 GB and took 89 s, more than through librados.

| Cause | Change |
|---|---|
| Eight OSDs shared four slots, and each eviction repeats a replay | By default each OSD has a reader of 320 MiB, in addition to the limit |
| A reader of 64 MiB needs several passes over its WAL | The same |
| A reader ended after one idle second, while all threads waited for another OSD | The readers end together |
| The scheduler ordered the PGs by OSD only for agents | Also for the requesting process |

Sorting the tasks by OSD in the driver would leave 20 of 24 disks idle on the librados path. So the scheduler does it, and only for
hosts that have access: the threads form one group for each reader.

## Result

`plan` of 2 million objects on 8 OSDs with 3.7 GB of WAL, on real Ceph 16.2.15 at a load average of 95. Wall times were not usable.

| | Readers' CPU s |
|---|---|
| Four slots of 64 MiB | 181 |
| One reader for each OSD | 33 |
| Also LZ4 and the parallel replay | 21, of which 7 precede the scan |

An agent starts its readers when it joins a job, and `recover` before its preflight if its host has all OSDs. Only memory in addition to the limit is used for that,
because the tasks of earlier stages may use all of theirs.

Threads that took PGs in hash order queued at the slowest OSD, which overflows its windows and leaves other disks idle. So each thread now stays on one OSD.
That gained less CPU time than expected: decompressing, copying and comparing keys went from 5.9 to 5.2 s. They remain the largest cost of a full WAL.

| CPU seconds by `perf`, one run each | Readers before the scan | Readers | Agent | Scan / 32 cores | Floor from the earlier unit costs |
|---|---|---|---|---|---|
| Compacted | 0.3 | 8.2 | 4.8 | 0.41 | 0.5 |
| Full WALs | 8.8 | 11.2 | 5.1 | 0.51, and 0.28 before it | 2.2 |

At a load average of 100 these scans took 3.7 and 2.9 s.

## A small explicit limit

CPU seconds for one OSD with 580 MB of WAL and 8 cursors:

| Reader's memory, MiB | Passes | CPU s |
|---|---|---|
| 320 | 1 | 2.4 |
| 128 | 2 | 6.8 |
| 64 | 3 | 11.4 |

librados takes about 50 CPU seconds for the same objects, but on all cores, whereas a small reader replays in one thread. So at this size the paths should be about equal
when 8 OSDs take two to four turns (estimated). The replay does not grow with the OSD, and librados does: on a full hard drive the devices win even with a dozen turns.
The wrong choice thus costs seconds in one direction, and hours in the other. `auto` gives the devices up only beyond four turns, or below 64 MiB, where a PG's
entries may not fit at all. A rule that knows the object count and the WAL's size would be exact, and is not built.
