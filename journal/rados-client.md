# The RADOS client

Without the object class, a scan is one librados read per file, so the cost of `read_batch` is the cost of the
job. A first estimate was 155 µs of CPU per object: 102 in the OSD and 53 in the client.

## Design

[store-windows.md](store-windows.md) has replaced the first point with completion callbacks and a window per OSD.

- A batch runs on one of up to 8 librados instances, through a sliding window. Completions have no callback, which
  would cost a thread hop each. The submitting thread waits for the middle of the window, so it sleeps about once
  per 128 operations.
- The next listing page is fetched while the consumer reads the current one.
- librados's throttles are off. They are shared, so one stalled OSD could fill them and block lease renewals.
  Each batch bounds its own operations and bytes instead.

## What each option gains by itself

`read-evidence` on real Ceph: 800,000 objects, 8 OSDs, 32 threads, warm, an idle 32-core machine, medians of three.

| Change | Wall s | Client CPU s | OSD CPU s | Kept |
|---|---|---|---|---|
| None: 8 instances, window 256 | 4.17 | 25.1 | 70 | yes |
| 1 instance | 10.36 | 33.8 | 62 | |
| 4 instances | 4.33 | 27.3 | 73 | |
| 16 instances | 4.17 | 25.1 | 71 | |
| Window 64 | 4.14 | 26.6 | 71 | |
| Window 16 | 4.78 | 33.1 | 79 | |
| jemalloc, preloaded | 4.05 | 22.6 | 73 | no |
| `ms_async_op_threads = 1` | 4.14 | 24.1 | 71 | no |
| `ms_tcp_prefetch_max_size = 65536` | 4.05 | 24.9 | 70 | no |
| No operation timeout | 4.11 | 23.8 | 70 | no: operations could hang |
| `ms_tcp_nodelay = false` | 4.63 | 25.6 | 71 | no |
| No dispatch throttle, no perf counters | 4.16 | 25.5 | 71 | no |

Only the number of instances matters: 2.5 times in wall time. The wrong guess was that the allocator and messenger
options would matter too. malloc is a fifth of the client's profile, but the client is a quarter of the total, and
no option moves wall time or total CPU down by more than 3%. The OSD's profile is flat: malloc (Debian's OSD has no
tcmalloc), thread wake-ups and the op tracker, none of which a client controls.

## PG placement

| Option | Verdict |
|---|---|
| `pg dump`, `pg ls` | need ceph-mgr, and lag |
| `pg map` per PG | one monitor command for each PG |
| Our own CRUSH | much code for a hint |
| `osd getmap` + `osdmaptool --test-map-pgs-dump` | chosen: one command and one process per pool |

Ranges come from `pg_num` alone, so coverage never depends on osdmaptool. 30,000 PGs on real Ceph are untimed.

## Traps

- librados reports a missing pool as ENOENT, like a missing object. Every ENOENT is checked against the OSD map.
- An OSD can end a listing page between two objects with one hash. They are held back for the next page, because
  a checkpoint is a position.
- A blocklisted client can still list objects; reads and writes fail with ESHUTDOWN.
- A write to a full pool needs `FULL_TRY` to fail instead of waiting.
- librados ignores `--id`, `--name` and `--conf` in `CEPH_ARGS`.
