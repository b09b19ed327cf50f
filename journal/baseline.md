# The baseline

The baseline is `599ee7a`, "Test recovery of generated namespaces on a real cluster". It was measured after the
fact, not chosen by bisection: it is the commit that added the end-to-end test of generated namespaces, and it
recovers the benchmark's filesystem to the expected tree with all four ranks active, on both scan paths. The
other end-to-end tests were not rerun at it, and later commits fix cases that it gets wrong.

    git worktree add ../baseline 599ee7a && ../baseline/packaging/install-packages
    cmake -S ../baseline -B ../baseline/build -G Ninja && ninja -C ../baseline/build
    TMPDIR=/dev/shm /usr/bin/python3 bench/run_benchmark.py --seed 7 --build-directory ../baseline/build agent osd

Real Ceph, 2 million objects, cold, medians of three runs. The baseline ran on a shared 32-core machine (load
average 30 to 48, its own work included), and `3ea77cd` on an idle one of the same type, so the two were not
alternated. An attempt to time `3ea77cd` on the shared machine met a load average of 100 and gave 8.0 to 17.7 s
(`osd`) and 28.9 to 39.1 s (`agent`).

| Commit, path | Wall s (range) | Scan | Resolve | Connect | Plan | Publish | Reopen | Other | CPU s, client + OSD | Shuffled MiB | Peak MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `599ee7a`, agent | 22.5 (19.3-24.2) | 15.74 | 3.21 | 0.40 | 0.79 | 0.69 | 0.30 | 0.93 | 114 + 293 | 399 | 775 |
| `3ea77cd`, agent | 20.4 (19.2-21.1) | 14.97 | 2.76 | 0.36 | 0.63 | 0.52 | 0.25 | 0.89 | 111 + 332 | 294 | 529 |
| `599ee7a`, osd | 8.7 (8.5-9.8) | 2.93 | 2.95 | 0.38 | 0.67 | 0.56 | 0.25 | 0.96 | 42 + 134 | 239 | 663 |
| `3ea77cd`, osd | 7.4 (7.1-7.5) | 4.16 | 0.76 | 0.36 | 0.59 | 0.47 | 0.23 | 0.71 | 28 + 88 | 178 | 405 |

- The `agent` path's ranges overlap: no gain in time is shown. It is bound by the OSDs' cost per read.
- On the `osd` path the scan grew by 1.2 s and resolve shrank by 2.2 s. That matches `b7b1364`, which takes the
  sizes of later objects from the object class instead of one read each, but the commit was not timed alone here.
- Open question: under the load average of 100, two `osd` runs shuffled 277 and 299 MiB instead of 178 MiB.

## Alternated with `694ec4c`

`--baseline-directory` and the cases `osd/baseline` and `agent/baseline` alternate two builds on one cluster. The first
attempt gave no figure: `599ee7a` needs `liblz4-dev`, which only its own `packaging/install-packages` installs.

The second ran on an idle machine with seed 104, one invocation of the driver per run on a cluster kept with
`--directory`. Every tree was the expected one. Wall s, then client + OSD CPU s:

| Case | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `agent/baseline` | 22.13; 123 + 348 | 22.25; 120 + 345 | 25.28; 126 + 360 |
| `osd/baseline` | 10.17; 44 + 148 | 10.32; 42 + 143 | 9.10; 37 + 129 |
| `agent` | 26.79; 206 + 361 | 23.28; 165 + 342 | 23.93; 165 + 354 |
| `osd` | 7.39; 43 + 53 | 6.33; 36 + 51 | 5.70; 24 + 46 |
| `osd/warm` | 7.37; 41 + 50 | 6.70; 33 + 47 | 6.86; 30 + 47 |
| `agent/warm` | 23.19; 173 + 308 | 21.87; 164 + 301 | 22.18; 163 + 302 |
| `read` | not run | 15.48; 79 + 264 | 14.15; 74 + 250 |

- A time limit per round excluded `read/warm`, and `read` in round 1.
- In round 1, the virtual CPUs waited three times as long for the host during the runs of `694ec4c` as in the other rounds.
- The ratios that were derived without alternation (0.70 for `osd`, 0.99 for `agent`) were off: they are 0.62 and 1.08.
- The `agent` path now takes 19.5 times less CPU than the stock procedure, which misses the target of 20 that `45179ce` met.
- `publish` takes 0.9 to 1.3 s in five of six cold runs, against 0.5 to 0.7 s at the baseline. The cause is not isolated.

## Client CPU of the `agent` path

At 2 million objects on idle machines, it was 112-118 s at `45179ce`, 143-156 s at `f0254aa` (wall 22.2 s; `osd` path
6.1 s) and 165-206 s at `694ec4c`.

`2508a57` calls `malloc_trim(0)` after every attempt of at least 500 ms. To test it, `694ec4c` alternated with itself
under an `LD_PRELOAD` library whose `malloc_trim` only returns 0
(`--objects 300000 --osds 4 --pgs 32 --seed 105 agent`, every tree as expected):

| `malloc_trim` | Wall s | Client CPU s | OSD CPU s | Peak MiB |
|---|---|---|---|---|
| glibc's | 8.3, 8.2, 10.4 | 58, 40, 72 | 56, 54, 61 | 247, 246, 243 |
| Disabled | 6.2, 6.4, 6.3 | 24, 24, 24 | 53, 55, 55 | 266, 267, 263 |

So the call costs 16 to 48 s of CPU here, which is the order of the increase at 2 million objects. The comparison was not
repeated at that size, and no profile shows whether the time is in the call or in the page faults after it.

The call now runs once per stage and process, and only after the process has peaked above 256 MiB. At 2 million objects
(seed 105, three runs, not alternated with the old code) the client CPU time is 134 to 138 s instead of 165 s, with no
gain in wall time. That is still above the 114 s of `45179ce`. On the synthetic store (200 million objects, seed 54,
5 agents of 4 threads, one run on a loaded host) an agent peaked at 700 MiB, at 8.0 µs per object, with no mismatch.
