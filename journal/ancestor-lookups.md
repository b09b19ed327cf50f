# Lookups of directory rows

## Problem

On 496 one-core hosts and 200 million objects, `trace-paths` took 29 s. Each host made 6,708 remote reads, one for each block of directory rows that had
an ancestor of a changed directory, or a moved file's former parent. `cut-cycles` and `place-inodes` made over 200 serial rounds of such reads.
On 64 hosts the whole table was small enough for a broadcast, and the coordinator spent 2.7 s on each of three.

## Options

A model walked the generated tree of that run, with the parents of 4 million random files as the changed directories: 4,400 for each host.
It counts the distinct remote key blocks of their ancestors. An *upper row* is that of a directory with a large subtree.

| Upper if the subtree has | Upper rows | Remote reads per host |
|---|---|---|
| No upper rows | 0 | 5,153 |
| 1,024 directories | 6,242 | 3,080 |
| 256 directories | 24,137 | 2,106 |
| 64 directories | 97,603 | 1,185 |
| 16 directories | 415,530 | 561 |
| A subdirectory and 2,048 inodes | 50,986 | 1,470 |
| **A subdirectory and 1,024 inodes** | **106,347** | **1,011** |
| A subdirectory and 512 inodes | 242,700 | 620 |

The upper rows are broadcast. The threshold is the number of data objects divided by 200,000, so they stay about 100,000 at any size, and the engine reads far more as an ordinary table.
By estimate, twice as many would cost three stages more to fetch than they save.
The revised rows are in a second small dataset, which is read first, so the upper rows are broadcast only once.

Former paths and the paths of hard links are no longer looked up. Each is traced under the key of its parent, which has changed and is traced anyway, and `sum-statistics` joins it with its audit record.
That adds no stage.

| Rejected | Because |
|---|---|
| A join for each level | The lower levels are up to 19 deep, at about 1 s for each barrier |
| More low bits of the inode number in a key | The audit log of released jobs has those keys |
| The ancestors in a directory's own backtrace | They lack the owners and modes, which decide who may see a path |
| The former path in a second walk, in a branch | It repeats the reads, beside `build-objects`, which the cores bound |

## Results

Real Ceph on 64 one-core hosts, with 25.8 million objects, one run each. Both gave the same digest. The stages are separate, so each row shows its own changes.

| Seconds | Before | After | Change |
|---|---|---|---|
| The coordinator's broadcasts before three stages | 8.3 | 0.7 | Only side inputs of at most 4 MiB, not 16, are broadcast |
| `require-parents` | 1.2 | 0.2 | It no longer fetches all rows |
| `cut-cycles` | 1.4 | 0.3 | Upper rows, and batches of 32,768 keys |
| `place-inodes` | 3.4 | 0.9 | Upper rows |
| `trace-paths` | 4.2 | 0.9 | Upper rows, the join, and batches of 4,096 keys |
| `sum-statistics` | 0.3 | 0.3 | It has the join |

The remaining broadcast now runs beside `settle-names`. `simulate-hosts --hosts 496 --objects 200000000 --scale 64` has far fewer blocks than a real run. It went from 238,033 remote
operations and 147 serial rounds in `trace-paths` to 85,893 and 61, from 66 rounds to 31 in `cut-cycles`, and from 38 to 25 in `place-inodes`.

At full size, on 496 real hosts (one run), `trace-paths` took 4.0 s instead of 29.0, with 216 requests per host instead of 6,708. `cut-cycles` took 2.0 s and `place-inodes` 4.5 s.
That is far below the model's count, presumably because one read covers nearby blocks.

On one loaded host the planner's stages took 4.5, 3.9 and 4.1 s before, and 4.6, 3.6 and 4.0 s after (`synthetic`, 1 million objects, three seeds, alternated).
On a local cluster with 300,000 objects and hard links, the 42,155 audit records and the digest were equal.

## What failed

- **The revised rows were at first also among all rows.** In the full-size run, 59 to 69% of the waiting in those three stages was for one host, with 8 to 13 requests from each other host.
  By inference, it had the merged revised rows, which every round of lookups read in vain. They are now only in their own dataset. That change has not been timed.
- **Two runs of `synthetic` seemed to break P4,** with 24,856 to 25,573 `data-uncertain` findings on the same input, also before these changes. By reading, its store lists objects at invented positions,
  so the search for gaps in a pool finds false ones that depend on the scan's task ranges.
- **`simulate-hosts --scale 1` with a directory of 2 million files hung.** By reading, its hosts share the static permits of `build-objects`.
- The first version summed the statistics of every inode that has a row, although a backtrace can name a file as a parent.
