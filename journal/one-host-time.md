# Where the time goes on one host

Real Ceph 16.2.15 with 8 OSDs on an idle 32-core host, 2 million objects and a hundredth of the stand-in's damage, seed 7301. `bench/run_benchmark.py`
timed aa99c7c8 and release 0.3.0 alternately, three times each, and checked every tree. Seconds are medians, with their ranges.

| `recover` | 0.3.0 | aa99c7c8 | Ratio | Required |
|---|---|---|---|---|
| Compacted OSDs | 22.3 (22.1 to 23.4) | 6.60 (6.28 to 7.08) | 3.4 | 4: **missed** |
| Full WALs | 21.6 (21.0 to 22.1) | 6.67 (6.53 to 6.68) | 3.2 | 3 |

The scan takes only 1.2 s. The rest is about 35 stages in sequence: resolve 0.42 s, connect 0.5, `route-changes` 0.2, `build-objects` 0.66, `write_objects` 0.54,
`write_statistics` 0.30, and the tables and logs 0.25. Before the first stage, 0.5 to 1.0 s pass, and 0.25 s after the last. The later stage
`remove_former_primaries` adds 0.25 s.

| Other commands, medians of three | 0.3.0 | New |
|---|---|---|
| `plan`; `publish`; `verify` | 6.3; 13.6; 5.4 | 4.9; 2.5; 3.3 |
| `status`; `audit`; `undo` | 0.15; 1.45; 2.27 | 0.14; 1.52; 2.43 |

`audit` and `undo` are 5 to 7% slower, with ranges that touch. At 20,000 objects no command is slower.

## The allocator

| Trial, one run each | Result |
|---|---|
| 48 or 64 threads, `--target-latency 0`, more memory, glibc's tunables | No gain |
| tcmalloc, preloaded | 5.07 s instead of 6.6 to 6.9. The scan fell from 1.25 to 0.65 s, and the peak rose from 430 to 469 MiB |

So the program links tcmalloc. The first version worked with mold and crashed with GNU ld, which exports `malloc` only with `--export-dynamic`: Ceph's libraries
then allocated with glibc what the program freed with tcmalloc. `operator new` and `operator delete` are exported too, in case a site's library brings its own allocator.
