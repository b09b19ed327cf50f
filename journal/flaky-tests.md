# Tests that fail at random

## The problem

CI runs about 3,600 end-to-end tests, 36 at a time on Ceph 16 and 18. One or two failed in each run, and never the same
ones, so a fix of one test gained nothing. Each failure was assigned to a kind, and the tests were searched for that kind.
[ci-time.md](ci-time.md#the-failures) has the earlier failures, which came from timeouts and from the MDS's timers.

## The kinds

| Kind | Example | Fix |
|---|---|---|
| A reused process id | `/proc/PID/exe` existed after a device reader had been killed | The test and `nsrebuild-lab stop` hold a pidfd |
| ceph-mgr is not ready | `ceph pg deep-scrub` exited with EAGAIN, since ceph-mgr had no session with the OSD yet | A cluster with a manager waits until it reports every PG as clean. `run_daemon_command` repeats after EAGAIN, ENXIO and ENOENT |
| An OSD stops before the PGs have peered | A PG stayed down. Other tests waited for only one of their PGs | `stop_osd` first waits for all PGs |
| Outdated statistics | `PG_DEGRADED` is also absent while a PG peers | `wait_until_reported_clean` compares each report's epoch with the OSDs' last start |
| Two events in one second | A rename after a failure had the second of the file's creation | A mount or a replay waits for a later second than `fail_filesystem` |
| An outdated OSD map | The harness could write before the OSD had blocklisted a failed MDS | `fail_filesystem` and `query_pg` fetch the latest map |
| A transient state | A test polled for an entry of `removed_snaps_queue`, which trimming deletes | `nosnaptrim` holds the state until the test has seen it |
| A single check of an asynchronous event | An agent's log line after the end of a short job; a monitor's silence after SIGSTOP | The test waits for the event |
| A command has passed the intended point | A signal followed a log line that many threads can write | The command stops itself at a line that names the object |

The process id, EAGAIN, the down PG, the same second and the passed point have made tests fail. The other examples were found
by reading, and are not known to have failed.

## Process ids

During CI and other work, the host created 3,800 processes and threads per second, and 10,800 of its 32,768 ids were in
use. So the ids wrap every 6 s, and a freed id is then in use with a probability of a third. A thread's id also
has a directory in `/proc`, with the command line of its process.

The first guess was that `nsrebuild` leaves a stopped reader behind. It sends SIGKILL when it releases a stalled reader, and
no stopped reader existed after the failure recurred. The product signals only children that it has not reaped, whose
ids cannot be reused.

One pytest worker died without a message. A script outside the repository had sent SIGTERM at that second to a process that
had already exited. The search for the sender found that the promise check could restart a daemon before its exit,
which `nsrebuild-lab start` skips. It now waits for the exit.

## Seconds

The planner rounds ctimes and btimes to seconds, and treats two events of one second as unordered. Nearly all of these rules compare
an event before a failure with one after it. Tests relied on the duration of the steps in between, which fell
[below a second](ci-time.md#start-of-a-cluster) for some.

| Option | Result |
|---|---|
| A wait in each test that has failed | Four tests got one, and it protects no other test |
| A wait in `fail_filesystem` | Not built: it costs 0.5 s on average in each call, also where a recovery follows |
| A wait in the next mount or replay | Chosen: the steps in between usually take that time anyway |

A test that orders two events without a failure between them calls `wait_for_later_second` itself.

## A race of the product

`test_lost_dirfrags` failed in CI, and then in 2 of 24 runs, with a directory's mtime one second late. That looked like
another pair of events in one second. In fact `restore-attributes` changed the directories and files of a batch
concurrently. Replacing a file by a symlink saves and resets its directory's mtime, and so could revert the restored one.
Now a batch's directories follow its files, and 40 of 40 runs passed. A new test with 40 symlinks failed in 2 of 4 runs
before the fix, and in 0 of 40 after it.

## What failed

The first `query_pg` repeated its command through the harness's connection, and timed out in 2 of 148 tests. A command
that fails does not make librados fetch a newer OSD map. The `ceph` program had hidden this, since it connects each time.

Repeating failed tests in CI was rejected, because it also hides the product's races.

## Two failures that did not repeat

Both were in one run of 471 tests, at a load average above 100 on 32 cores.

- `test_snapshot_keeps_a_directory_that_left_its_parent_later[rmdir]` found the snapshot empty. The daemons' logs have no error, and the audit log was not kept. 215 further runs passed,
  which explains nothing. By reading, no rule that had just changed applies to a directory in a stray. It may be a real loss that depends on how far the two ranks had got.
- `ceph-objectstore-tool --op remove` of Ceph 16 did not exit within 300 s in `test_snapshots_lost_clones.py`.
