# The time of CI, and tests that depend on the host's speed

## The problem

One commit passed CI in 2,597 s: 14 minutes of compiling and linting, and 29 of end-to-end tests on two Ceph releases with
18 workers each. The next run of it took 3,405 s, and five tests failed.

All figures are measured on real Ceph, on a 32-core host with a load average of 60 to 120 from other work, so wall times
are upper bounds. The gains of the new test order and of a whole CI run were not measured.

## Where the time went

A sampling thread in each worker attributed the wall time of 34 tests: 41% to the start of the cluster, 15% to `recover`,
and 6% each to mounting and unmounting clients. A light test takes 2.8 s of CPU time, with a flat profile: Python 15%,
`osdmaptool` 11%, `nsrebuild` 10%, and most of the rest in the daemons. Idle daemons take 1% of a core per cluster.

## Start of a cluster

Each close of a BlueStore device waits for the 250 ms poll of its AIO thread, and an OSD closes its device more than ten
times before it is up. Ceph 18 also runs a benchmark, and discards the result as implausible. Three alternating runs each:

| Option | Ceph 16 | Ceph 18 |
|---|---|---|
| None | 4.3 to 4.8 s | 4.3 to 4.6 s |
| `bdev_aio_poll_ms = 10` | 3.3 to 4.5 s | 3.0 to 4.7 s |
| `bluestore_fsck_on_mkfs = false` | 3.5 to 3.9 s | 3.5 to 4.9 s |
| `osd_mclock_skip_benchmark = true` | no benchmark | 3.8 to 4.3 s, and 42 MiB of tmpfs per OSD instead of 458 |
| All three | 2.2 to 2.4 s | 1.9 to 2.9 s |

The same 34 tests, run with and without these options at the same time, took 437 s and 529 s in total.

## Order of the tests

xdist assigns blocks of neighbouring tests in advance. Neighbours need the same resources, and a block of long tests
ends late. Now each worker gets one test at a time. Longest first was rejected, because it starts all tests that need
much CPU together. The order is pseudorandom, and a test starts the earlier the longer its last run took.

## Caches

| Work | Without the cache | With it |
|---|---|---|
| clang-tidy on `lab/cluster/process.cc` | 10 s of CPU time | 0.4 s |
| Release 0.1.0, for the upgrade tests | up to 250 s, during which each of those tests occupied a worker | 2.4 s, and before the tests |

The key of clang-tidy's cache uses `-frewrite-includes`, since plain preprocessor output lacks `NOLINT` and the macros.

ccache's default mode stored a wrong object, and every `recover` ended with `std::bad_alloc`. It hashes the preprocessor's
output and compiles afterwards, so a header that is edited in between gives a new object under the old key. A compiler
wrapper that edits the header reproduces this. With `CCACHE_DEPEND=1` the same experiment gives the right object.

## What gained nothing

| Option | Result |
|---|---|
| Debug levels of 0 and one messenger thread | 4% less CPU time in light tests |
| A larger malloc tcache; no op tracker and short PG logs | the OSDs' CPU time for 100,000 files is within 2% |
| `osd_op_queue = wpq`, or 8 shards, on Ceph 18 | 15 s for 100,000 files, as with mClock and as on Ceph 16 |

A shorter `mds_tick_interval` was not tried: it changes what is in a journal at a test's crash. The `ceph` program takes under 1%
of the sample's CPU time. `perf record -F 29` missed 85% of the CPU time, which is in threads shorter than its period.

## The failures

| Test | Cause | Fix |
|---|---|---|
| `test_mount_follow.py` | 24,000 fsyncs take 84 s, and had a timeout of 300 s | The timeout restarts with each progress |
| `test_agent_memory.py` | 400 s of CPU time, with a timeout of 300 s for each command | One timeout of 1,800 s |
| `test_uncommitted_peer_rename.py` | An MDS journals a dirty scatter lock after 5 s. If the OSD is stopped by then, the rename waits for the lock | `mds_scatter_nudge_interval = 3600` |
| `test_report_page.py` | A second after a restart, rank 1 returns an uncached subtree to rank 0, whose journal the test does not damage | The test lists the directory and waits for its export |

The output of the third failure was lost, so its cause is inferred. It did not occur in 24 runs on two cores, or in 76 with other
sleep times. With a delay of 7 s or more after the OSD's stop, 8 of 8 runs timed out before the prepare, and none with
the fix. An OSD also [serves requests briefly after SIGSTOP](bug-intermittent-setups.md#sigstop), although it served 0 of 300 here.
