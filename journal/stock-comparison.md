# A fair time for the stock procedure

The first comparison at 2 million objects gave the stock procedure 377 s, but its `scan_links` had exited after 1.3 s
and left 327,627 inodes in use but marked free. That was not a complete run. There were two causes in 16.2.15.

| Exit | Cause | Remedy in the benchmark |
|---|---|---|
| 234 (EINVAL) | A dentry that cannot be decoded ends `scan_links`. The damage had 40 corrupt dirfrags. | The default damage has none. An operator would have to find and remove each by hand. |
| 254 (ENOENT) | `scan_inodes` injects a dentry at a renamed file's old backtrace. `scan_links` removes it as a duplicate, then fails to read it for another fix, before it updates the inode tables. | Run `scan_links` again. The second pass completes, and is timed as its own phase. |

The wrong guess was that removing the corrupt dirfrags would be enough: the second failure appeared only then.
Later Ceph source drops a removed dentry from the list of fixes, so the docs give the ratio with one pass too.

## Workers

2 million objects, 32 cores, seconds:

| Workers | `scan_extents` | `scan_inodes` | `cleanup` | `scan_links`, both passes (serial) | Total |
|---|---|---|---|---|---|
| 128 | 120 | 169 | 96 | 238 | 636 |
| 256 | 117 | 136 | 77 | 220 | 564 |
| 256 | 117 | 158 | 90 | 238 | 617 |

The two runs with 256 workers differ by more than the slower one does from 128 workers. The fastest run used 10,133 s
of CPU, which is 317 s on 32 cores, and its three parallel phases took 330 s. So more workers have little left to
gain, and were not tried. At 120,000 objects, 32 workers took 33 s, 64 took 25 to 28 s and 128 took 23 to 26 s.

## Earlier commits

These precede the `device` path. The machine type and method are those of [performance](../docs/performance.md).
Medians of three runs with their range, on just-started OSDs unless warm. Only the rows of seed 101 alternated with
the stock runs above.

| Objects | Seed | Method | Wall s | Scan s | Client CPU s | OSD CPU s |
|---|---|---|---|---|---|---|
| 2 million | 101 | Raw read through librados | 14.4 (14.3-14.6) | | 75 | 257 |
| | 101 | `agent`, `45179ce` | 21.2 (20.8-22.3) | | 114 | 335 |
| | 101 | `osd`, `45179ce` | 8.1 (8.0-8.3) | | 29 | 95 |
| | 104 | `agent`, [`599ee7a`](baseline.md) | 22.3 (22.1-25.3) | 15.9 | 123 | 348 |
| | 104 | `osd`, `599ee7a` | 10.2 (9.1-10.3) | 3.8 | 42 | 143 |
| | 104 | `agent`, `694ec4c` | 23.9 (23.3-26.8) | 16.6 | 165 | 354 |
| | 104 | `osd`, `694ec4c` | 6.3 (5.7-7.4) | 2.8 | 36 | 51 |
| | 104 | `agent`, `694ec4c`, warm | 22.2 (21.9-23.2) | | 164 | 302 |
| | 104 | `osd`, `694ec4c`, warm | 6.9 (6.7-7.4) | | 33 | 47 |
| | 105 | `agent`, release 0.1.0 | 24.9 (24.0-25.5) | | 136 | 357 |
| | 105 | `osd`, release 0.1.0 | 6.2 (6.0-6.6) | | 31 | 59 |
| 10 million | 103 | Raw read through librados | 71.2 (71.0-72.6) | | 379 | 1,361 |
| | 103 | `agent`, `f0254aa`, 2 runs | 100.8 (99.6-102.0) | 75.6 | 641 | 1,758 |
| | 103 | `osd`, `f0254aa` | 23.1 (22.0-23.7) | 8.4 | 168 | 223 |

At 10 million objects, the cluster's disks and their copy take 56 GiB each. Those runs kept the copy outside tmpfs.
