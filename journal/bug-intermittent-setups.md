# Tests whose set-up depended on a race in Ceph

**Found by** CI, which failed once in `test_scan_paths.py`, and by a model that then searched for the same kind. None of the six causes was in the product.
[flaky-tests.md](flaky-tests.md) has the earlier kinds.

## Method

Plain repetition found nothing: the 709 tests that were added or changed after 0.4.0 passed on each release, at a load average of about 100 on 32 cores.
A throwaway pytest plugin then made the test process sleep for 0.1 to 6 s before harness calls, above all before the crash of the MDS daemons.
That lets the MDS finish what it otherwise only finishes on a loaded host. It covered 1,122 different tests of about 2,350, most of them once. Five of the six cases showed in those runs.

## The cases

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `test_scan_paths.py`, feature workload | `KeyError: 'snapshot_whiteout'` | The workload takes 0.8 s. In 3 of 60 runs on Ceph 18, with identical histories, librados found no whiteout, because no purge had run | It waits for a whiteout, and holds snapshot trimming. The scan's count must equal that of librados, instead of being positive |
| `test_explain_inherited_snapshot.py` | The entry that must be lost was rebuilt | If the purge precedes the flush, the clone keeps its former backtrace | An open descriptor delays the purge |
| `test_unswitched_writes_of_replaced_job.py` | Mode 0644 instead of 0600, in 6 of 6 runs with a delay | The rename empties a pinned directory, which its rank exports within a second. The import's event has the real snapshot dentry | The directory keeps a file |
| `test_report_page.py` | 626 objects instead of 625 | The test's count omitted the whiteout of a file that was purged in time | It counts the listing |
| `test_uncommitted_peer_rename.py` | A timeout, with the peer's prepare already committed | The OSD served a write that was sent after SIGSTOP | `suspend_process` waits for the stop, also in `inject_fault` and eight other files |
| `test_outdated_move_log.py` | ENOENT while the set-up removed a half-published lost+found, once | Not established: a client of Ceph 16 did not find that directory in 129 further runs | The set-up accepts ENOENT there, as it accepts ENOTEMPTY on Ceph 18. The assertions after the recovery are unchanged |

## SIGSTOP

The signal wakes one thread, which stops the others once it is scheduled. This was [once dismissed](ci-time.md#the-failures), after 0 of 300 requests were served.
A first repetition gave 0 of 600 too. It takes a sender that keeps its CPU: with a busy wait after the request, the OSD served 4 of 1,500 writes, and 0 of 1,500 after `suspend_process`.

## Two later failures in CI

Both were bugs of the product: a crash [without free descriptors](bug-hard-descriptor-limit.md), and too short a wait for [the manager's counters](bug-manager-tick.md).

## Not explained

- `test_snapshot_keeps_a_directory_that_left_its_parent_later[rmdir]` passed 45 of 45 runs with random delays.
- `ceph-objectstore-tool --op remove` of Ceph 16 exited normally in 128 of 128 runs.
- `test_mount_suspended.py` once got ECONNABORTED, so its mount had ended without a message. That was not reproduced.

## A closed pipe

`test_all_formats_have_the_same_files` failed once with SIGPIPE in `rpm2cpio | cpio`. By reading, `cpio` exits at the archive's trailer, before the padding is written. The test now drains the pipe.

## A count that depends on the schedule

`HostSimulationTest.DataScaleKeepsTheOperationCounts` failed twice after unrelated changes. It compared one simulated scan's operations at two data scales, within 25%.
Ten schedules gave 15 to 24 operations at either scale, so one sample proved nothing. It now compares the sums of six schedules, with the same tolerance.

## The duration of the promise check

Its `writing` round has a timeout of 1,200 s, and took 331 to 1,172 s in five runs within CI. On 0.4.0 it took 334 s in one run.
The round limits each process to 80 objects per second, and restarts an OSD every few seconds. Each restart peers every PG, so the pools are compared up to three times, for 69 to 92 s each.
Comparing only the replicas that are still unread removed another repeated stage, but one later run still took 778 s. The timeout is unchanged, since this is a fault test.
