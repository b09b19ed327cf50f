# Where the time goes on one host

Measured on real Ceph 16.2.15, on the idle 32-core host of [performance.md](../docs/performance.md), with 2 million objects.
Each series has a new seed and alternated with `ba40c83`. Every tree was checked.

| Commit | Compacted, s | Speedup | Full WALs, s | Speedup |
|---|---|---|---|---|
| `ba40c83`, with the next two rows | 22.1 to 23.5 | | 21.0 to 23.4 | |
| `aa99c7c8`: new engine, device scan | 6.28, 6.60, 7.08 | 3.4 | 6.53, 6.67, 6.68 | 3.2 |
| `3c295f9d`: tcmalloc, and a [regression](#the-regression-in-resolve-inodes) | 6.80, 7.33, 8.10 | 3.1 | 7.72, 7.93, 8.83 | 2.8 |
| `ba40c83`, with the next row; seed 81101 | 23.4, 23.9, 30.3 | | 21.9, 23.0, 25.6 | |
| `a62c90b1`: without the regression | 4.44, 4.57, 7.03 | 5.2 | 4.92, 5.13, 5.79 | 4.5 |

The targets are 4 and 3, and the goals 6 and 4.5. In the run of 7.03 s, every stage was about 1.4 times as slow, and the last interval, in which the ranks start,
took 1.3 s instead of 0.3. The run of 30.3 s came just before it, and its CPUs waited 799 s for the hypervisor, against 5 and 11 s in the other two.

## The release's code

`c7a8b344` (seed 81505) ran on a contended host: in each round, the CPUs waited 880 to 3,760 s for the hypervisor, and the builds took up to 1.8 times as long.
The series' time limit ended it after two of three rounds, and the first run of `ba40c83` with full WALs timed out. Every finished run's tree was checked.

| Case | `ba40c83`, s | `c7a8b344`, s | Speedup |
|---|---|---|---|
| Compacted | 35.7, 33.3 | 7.30, 7.23 | 4.9, 4.6 |
| Full WALs | 28.6 in the second round | 13.84, 7.39 | **2.1**, 3.9 |
| `--mds-files 64000`, seed 81606 | 4.11, 4.37 | 2.89 in the first round | 1.5 |

The 2.1 compares different rounds, and the CPUs waited longer in the first. The CPU time on compacted OSDs was 87 s, against 69 to 83 s at `a62c90b1`; that of `ba40c83` was 499 s,
against 456 to 495 s. So this series cannot exclude a small regression. The MDS-written tree had 1,920 hard links, 32 snapshots and 19 lost dirfrags; 2.2 of its 2.9 s lay outside any stage.

The stock procedure was not run again. Its 564, 617 and 636 s alternated with `45179ce`.

## 10 million objects

One run each, with full WALs and seed 81404, on an idle host. `79be5261` has the product code of `c7a8b344`.

| Commit | Wall s | Fence | Scan | Resolve, connect | Plan | Publish | Reopen | Other | Client + OSD CPU s | Peak MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `ba40c83` | 122.6 | 0.8 | 92.1 | 17.9 | 3.5 | 3.9 | 2.3 | 2.2 | 615 + 2,237 | 951 |
| `79be5261` | **17.4** | 0.5 | 3.6 | 2.7 | 3.0 | 4.4 | 1.9 | 1.4 | 196 + 212 | 612 |

The limit is 13.3 s. Planning and writing the repair are now half of the time, and no faster than before.

**Failed.** A first series kept the disks and their copy on tmpfs, and each of its three finished runs timed out after 15 minutes with no output. The likely cause is memory:
each copy takes 41 to 56 GiB of the host's 128. `--saved-directory` puts the copy elsewhere. Compacted OSDs were therefore not measured at this size.

## The limit

The least time is the CPU time of the clients and OSDs divided by 32, plus the time in which no stage can run. The cheapest run used
34.5 + 34.5 s of CPU time, so 2.2 s. Connecting, the preflight, the state pool's creation and the ranks' start took at least 0.6 s.
So the limit is **2.8 s**, and 4.6 s is 1.6 times that. It assumes today's CPU time per object.

## Phases

The median run of `a62c90b1`. With one host, there is no tail among machines.
*Busy* is the time of threads in tasks, and *waiting* is the part of it in which they waited for RADOS. tmpfs has no disk time.
The latencies and operation counts are from `3c295f9d`.

| Step | Seconds | Busy; waiting, thread s | Latency p50; p99, ms | What bounds it |
|---|---|---|---|---|
| Before the first stage | 0.45 | | | The preflight and the new pool's PGs |
| Fencing | 0.29 | 1.8; 1.6 | | Three small stages and the monitors' sessions |
| `scan` | 0.65 | 19.1; 1.2 | 6; 20 | CPU. The replay of full WALs starts with the preflight |
| Journals, ancestors | 0.16 | 2.1; 1.0 | 1.5; 4.6 | One task per journal |
| `resolve-inodes` | 0.27 | 7.3; 3.0 | | Reading the scan's output |
| Names, cycles, paths, routing | 0.44 | about 9; 3 | | Nine stages in sequence |
| `build-objects` | 0.54 | 14.5; 6.2 | 7; 115 | 50,700 reads |
| The plan's check, the move log | 0.32 | | 8; 27 | Serial reads, and the preconditions |
| Former primaries, objects, statistics | 1.07 | 29; 12 | 0.03 to 3; 29 | 48,000 writes |
| Tables, journals, the ranks' start | 0.38 | | | The MDS daemons |

## What stands in the way of the goal of 6

It needs 4.0 s, so 0.6 s less. None of these was tried, because the targets are met and each changes the order of the checks or writes.

1. The repair's 48,000 writes and 50,700 reads take 1.6 s. `remove_former_primaries` alone is 0.22 s; it is a stage of its own so that [no inode gains a second primary dentry](half-written-moves.md).
2. 1.1 s lies outside any stage.
3. About 30 stages run in sequence, and the whole run uses half of the cores.

## The regression in `resolve-inodes`

At `3c295f9d` the stage took 2.6 to 3.6 s and made 149,692 operations, against about 10,500 at `aa99c7c8`. `note_removed_duplicates` of `3782f89b` resolved a parent
directory by point lookups for each inode with two stored primaries, which renames in flight leave. It now runs only if the journals are complete,
and the stage takes 0.27 to 0.36 s. The projection for the whole run had been 4.6 s. This benchmark destroys two journals, so it does not time those lookups.

## Other commands

Before tcmalloc, `audit` took 1.52 s against 1.45 s and `undo` 2.43 s against 2.27 s. At `a62c90b1` the slowest of three runs of either is faster than the fastest of `ba40c83`,
at 2 million objects. At 20,000 objects every median is lower, but the first run was slower than any of `ba40c83` in `plan` (2.03 s against 1.17 to 1.65), `publish`
(1.09 against 0.71 to 0.91) and `undo` (0.70 against 0.34 to 0.44). `recover` took 1.11 to 1.39 s there, against 1.54 to 1.82.

The case `commands` was meant to use the object class, but `make all` does not build it, and nothing noticed. It now runs without the class, as `default` does.

## The allocator

Single runs on one cluster, shortly after `aa99c7c8`. A new stage that removes former primaries had added 0.25 s.

| Variant | Wall s | `scan` s | Peak MiB |
|---|---|---|---|
| Unchanged, 2 runs | 6.67, 6.93 | 1.28 | 430 |
| **tcmalloc, preloaded** | **5.07** | 0.65 | 469 |
| glibc with huge pages, a larger tcache and 4 MiB of top padding | 7.13 | 1.12 | 721 |
| `--threads` 20, 48, 64 | 6.38, 7.28, 7.69 | 1.35 and 1.34 with 48 and 64 | 426 to 445 |
| `--target-latency 0` | 6.62 | 1.22 | 428 |
| `--memory-limit 16GiB` | 6.80 | 1.42 | 581 |

The program now links tcmalloc. It saved only 5 of 41 s of CPU time, so the threads had been blocked, probably on the address space's lock
while glibc mapped and unmapped large blocks. Wrong guess: [rados-client.md](rados-client.md) rejected another allocator because the OSDs
were the bottleneck, which the device scan has ended.

**Failed.** Listing `malloc` in the version script exports it with mold, but not with GNU ld. The program then crashed as soon as it
connected, because librados used glibc's allocator. `--export-dynamic` is needed too. `operator new` and `operator delete` are exported as well,
in case a site's library brings its own allocator.

**Failed.** With tcmalloc, one command in thousands crashed in `malloc_trim`. glibc sets up its heap in the first call, and no `malloc` had done that before the threads started. The program now makes that call first.

Two smaller changes are within the noise of the whole run. The journals' stage now starts before the stages that take every thread:
0.41 to 0.61 s before, and 0.34 to 0.39 s after. The preflight samples a pool while it queries its scrub errors; that gain was not isolated.
