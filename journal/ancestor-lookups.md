# Lookups of directory rows

## Problem

On 496 one-core hosts and 200 million objects, `trace-paths` took 29 s. Each host made 6,708 remote reads, one for each block of directory rows that had
an ancestor of a changed directory, or a moved file's former parent. `cut-cycles` and `place-inodes` made over 200 serial rounds of such reads.
On 64 hosts the whole table was small enough for a broadcast, and the coordinator spent 2.7 s on each of three.

## Options

A model walked the generated tree of that run, with the parents of 4 million random files as the changed directories: 4,400 for each host.
It counts the distinct remote key blocks of their ancestors. An *upper row* is that of a directory with at least T directories in its subtree.

| T | Upper rows | Remote reads per host |
|---|---|---|
| None | 0 | 5,153 |
| 1,024 | 6,242 | 3,080 |
| 256 | 24,137 | 2,106 |
| **64** | **97,603** | **1,185** |
| 32 | 194,040 | 818 |
| 16 | 415,530 | 561 |

The upper rows are broadcast, and T grows with the filesystem so that they stay about 100,000. By estimate, twice as many would cost the coordinator what they save the hosts.
Every revised row has a copy in a second small dataset, which is read first, so the upper rows are broadcast only once.

Former paths and the paths of hard links are no longer looked up. Each is traced under the key of its parent, which has changed and is traced anyway, and `sum-statistics` joins it with its audit record.
That adds no stage.

| Rejected | Because |
|---|---|
| A join for each level | The lower levels are up to 19 deep, at about 1 s for each barrier |
| More low bits of the inode number in a key | The audit log of released jobs has those keys |
| The ancestors in a directory's own backtrace | They lack the owners and modes, which decide who may see a path |
| The former path in a second walk, in a branch | It repeats the reads, beside `build-objects`, which the cores bound |
