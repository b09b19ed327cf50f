# The mount

Written by a model that did not write the mount, from its code, its commits and the measurements below. The code
records no timings of other designs, so the alternatives here are reasoned, not tried.

## Problem

No MDS can run during a job, yet users need their files, and P5 needs something that `ls` can observe. The publisher
overwrites dirfrags in place, one object at a time, while a directory is many objects and many omap pages.

## One view from objects that are being overwritten

| Option | Verdict |
|---|---|
| Write new objects and switch a pointer | An MDS finds a dirfrag by its name, so every object would be written twice. |
| Readers lock the directory | A paused reader would stall publication. |
| Read the stored page, overlay the plan's prior values, then check that the directory is still unpublished | Built. The undo images already hold those values, and the publisher never waits. |

The check comes after the read, and a failed check restarts the listing in the repaired view. It costs an extra round
trip per read before the plan and in unpublished directories, and nothing elsewhere. `view_test.cc` lists the whole tree
after every write of a publisher, and shows that a mount which cannot find the job does see mixed listings.

The kernel is the second cache. A handle reads its whole listing at offset 0 (4 MiB in memory, the rest in a
temporary file), so offsets never cross views. Names that a publication may replace have an entry timeout of 0. The
price is a lookup per path component before the plan, which is the case that the benchmark times.

## Writes without an MDS journal

A create, rename or unlink writes several objects. Each is logged first, in the omap of the job's control object,
under a guard on the lease. So the log write is both the commit and the lease check, and the next holder replays
it. File data cannot be guarded that way; the blocklist fences it.

Three things wait for reopening, because the objects that they need may be damaged or unpublished: ancestors'
statistics, the stray directories (unlinked inodes go to 64 objects in the state pool), and the purge of data.
Renames between directories are not supported, which keeps the mount from creating a cycle or crossing a fence.

The history records one wrong first version: an MDS journals every ancestor of a change, and treating those
inodes as repairs fenced each ancestor's parent.

## Speed

The figures are in [docs/mount.md](../docs/mount.md#speed). The mount was faster than `ceph-fuse` in each of 9 pairs with a
warm MDS, by 1.5 to 5.2 times, so nothing was tuned for this comparison. The code has three mechanisms for it, whose
separate gains were not measured: listings of up to 64 subdirectories are prefetched during a traversal, a listing
caches its dentries for the lookups that follow, and a sequential reader gets up to 32 MiB of read-ahead.

A first run on 250,000 objects was stopped after one round, because the rounds took too long on the loaded host.
It gave 17.6 s for `find`, against 84.8 s and 52.4 s for `ceph-fuse` with a restarted and a warm MDS.

## What later reviews found

All passed the mount's own tests, including the history check under faults.

| Defect | Why the tests missed it | Fix |
|---|---|---|
| A mount that started after `--keep-offline` listed half-undone directories | Every test mounted before the job ended | It watches the ended job for an undo, and does not start during a rollback |
| A directory with two primary dentries accepted writes through the losing one | The fence followed the path that the kernel had used | The plan counts such a directory as moved |
| A create that lost its lease after the log write returned EROFS, and the successor completed it | Crash tests checked the tree, not the errno | EIO once a transaction may be logged |
| Extending a file exposed the bytes of an unfinished truncation | The plan marks it with `truncate_from`; the mount looked at `truncate_pending` | Use `truncate_from` |
| A write that had timed out could land after a later, acknowledged one | The in-memory store has no connections | One connection per object: see [assumptions-review.md](assumptions-review.md) |
| A fenced directory answered EPERM or EXDEV to unsupported writes; `security.capability` could not be removed on a write; `max_file_size` was a constant; case-insensitive directories accepted unfolded names | No test | Each has one now |

## The timed runs

Measured with release 0.1.0 on real Ceph 16.2.15: 4 OSDs on tmpfs, one MDS, and a generated tree of 100,000 objects plus a 2 GiB file.
All ran on one 32-core AMD EPYC host that was busy with other work (load average 33 to 47), so compare the columns
rather than the absolute times. The clients take turns, each run has a new mount with default options, and all
outputs are equal. Seconds: the median, then the three runs.

```
TMPDIR=/dev/shm bench/mount.py --objects 100000
```

| Workload | `nsrebuild mount` | `ceph-fuse`, restarted MDS | `ceph-fuse`, warm MDS |
|---|---|---|---|
| `find` | **6.4** (3.7, 7.2, 6.4) | 27.2 (27.2, 25.3, 29.4) | 19.3 (19.3, 16.7, 20.0) |
| `find`, with `stat` of each file | **21.1** (21.1, 19.1, 23.2) | 47.3 (47.3, 50.5, 46.2) | 41.3 (36.2, 41.3, 45.7) |
| `cksum` of the large file | **5.7** (5.5, 5.8, 5.7) | 10.4 (8.4, 10.4, 10.9) | 9.0 (8.4, 9.0, 9.7) |

The mount ran before any plan existed. Writes, and the kernel's CephFS client, were not timed.
