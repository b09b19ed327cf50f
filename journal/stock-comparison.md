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
