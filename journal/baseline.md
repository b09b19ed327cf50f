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

## Later commits

`--baseline-directory` and the cases `osd/baseline` and `agent/baseline` now alternate two builds on one cluster. The one
attempt to use them with `599ee7a` on an idle machine gave no figure: that commit needs `liblz4-dev`, which is no
longer in `packaging/packages.txt`, so it did not build. So the ratios in `docs/performance.md` still rest on the table above.

Between `45179ce` and `f0254aa`, on idle machines, the `agent` path's client CPU rose from 112-118 s to 143-156 s at
2 million objects, and reopen from 0.3 s to 0.5 s. The cause is not isolated.
