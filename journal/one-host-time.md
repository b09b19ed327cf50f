# Where the time goes on one host

Measured on real Ceph 16.2.15, on the idle 32-core host of [performance.md](../docs/performance.md), with 2 million objects.
Each series has a new seed and alternated with `ba40c83`. Every tree was checked.

| Commit | Compacted, s | Speedup | Full WALs, s | Speedup |
|---|---|---|---|---|
| `ba40c83`, two series | 22.1 to 23.5 | | 21.0 to 23.4 | |
| `aa99c7c8`: new engine, device scan | 6.28, 6.60, 7.08 | 3.4 | 6.53, 6.67, 6.68 | 3.2 |
| `3c295f9d`: tcmalloc, and the regression below | 6.80, 7.33, 8.10 | 3.1 | 7.72, 7.93, 8.83 | 2.8 |

The targets are 4 and 3.

## The limit

The least time is the CPU time of the clients and OSDs divided by 32, plus the time in which no stage can run. The cheapest run used
36 + 35 s of CPU time, so 2.2 s. Connecting, the preflight, the state pool's creation and the ranks' start took at least 0.6 s.
So the limit is **2.8 s**, and 7.3 s is 2.6 times that. It assumes today's CPU time per object.

## Phases

The median run of `3c295f9d`. With one host, half, 90% and all of the machines finish together, so there is no tail among machines.
*Busy* is the time of threads in tasks, and *waiting* is the part of it in which they waited for RADOS. tmpfs has no disk time.
The latencies are from the slowest run.

| Step | Seconds | Busy; waiting, thread s | Latency p50; p99, ms | What bounds it |
|---|---|---|---|---|
| Before the first stage | 0.37 | | | The preflight and the new pool's PGs; 0.3 to 1.0 s over all runs |
| Fencing | 0.29 | 1.7; 1.6 | | Three small stages and the monitors' sessions |
| `scan` | 0.64 | 18.9; 1.1 | 6; 20 | CPU. Full WALs add at most 0.05 s, as their replay starts with the preflight |
| Journals, ancestors | 0.31 | 2.2; 1.4 | 1.5; 4.6 | One task per journal |
| `resolve-inodes` | **2.97** | 90; 25 | 4; 33 | The regression |
| Names, cycles, paths, routing | 0.50 | about 9; 3 | | Nine stages in sequence |
| `build-objects` | 0.54 | 13.7; 5.2 | 7; 115 | 50,700 reads |
| The plan's check, the move log | 0.33 | | 8; 27 | Serial reads, and the preconditions |
| Former primaries, objects, statistics | 1.03 | 29; 11 | 0.03 to 3; 29 | 48,000 writes |
| Tables, journals, the ranks' start | 0.35 | | | The MDS daemons |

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
connected, because librados used glibc's allocator. `--export-dynamic` is needed too.

Two smaller changes are within the noise of the whole run. The journals' stage now starts before the stages that take every thread:
0.41 to 0.61 s before, and 0.34 to 0.39 s after. The preflight samples a pool while it queries its scrub errors; that gain was not isolated.

## What stands in the way of twice the limit

1. **A regression in `resolve-inodes`.** It took 0.27 s with tcmalloc preloaded, and makes about 10,500 operations at `aa99c7c8`. At `3c295f9d` it takes
   2.6 to 3.6 s and makes 149,692. The likely cause, from reading the code, is `note_removed_duplicates` of `3782f89b`: it resolves a parent directory
   by point lookups for each inode with two stored primaries, which renames in flight leave. Without the regression, the three runs would have taken 4.5, 4.6 and 5.1 s (projected), which is below twice the limit.
2. About 30 stages run in sequence, and use half of the cores or fewer.
3. 48,000 writes and 50,700 reads of the repair take 1.6 s.
4. 1.0 to 1.5 s lie outside any stage.

Before tcmalloc, in three alternated runs, `audit` took 1.52 s against 1.45 s and `undo` 2.43 s against 2.27 s. One later run had 1.36 and 2.07 s.
At 20,000 objects, no command's median was more than 0.01 s above that of `ba40c83`.

## After these runs

- `note_removed_duplicates` now runs only if the journals are complete. That is not timed.
- tcmalloc worked with mold and crashed with GNU ld, which exports `malloc` only with `--export-dynamic`. `operator new` and `operator delete` are exported too,
  in case a site's library brings its own allocator.
- With tcmalloc, one command in thousands crashed in `malloc_trim`. glibc sets up its heap in the first call, and no `malloc` had done that before the threads started. The program now makes that call first.
