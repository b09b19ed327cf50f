# Fencing the writes to the filesystem

A publisher may be paused between any two instructions and wake after the MDS serves again, or after an undo.

## Options

| Option | Verdict |
|---|---|
| Check the lease before each write | The pause can come after the check. |
| Blocklist every worker at the end | Entries expire, agents would have to reconnect, and a worker that never registered is missed. |
| `assert_version` with the plan's version | Enough for one write to an existing object that is eventually written. Not for absent objects, changes of several parts, or undo. |
| Learn the version, check the phase, write under that version | Chosen. The common case costs no read, because the plan has the version. |

The hole in the third option: undo of a partial publication finds an object still unwritten and leaves it, so its
version is still the plan's and a delayed write succeeds. Undo therefore touches such objects (an empty write with
mtime 0). `object_writer_test.cc` pauses or crashes a writer at every step for six shapes of change.

## Detecting an MDS

The MDS map's epoch also rises on a repeated `ceph fs fail`, which would discard an hour's scan for nothing.
`last_failure_osd_epoch` changes when a daemon that held a rank goes away, so that and "no rank is up" is the test.
It turned out that standby-replay resets this field: [assumptions-review.md](assumptions-review.md) has the correction.

Guards cover only planned objects. `plan` on a healthy filesystem, then new damage, then `recover` would have resumed
the empty plan. `plan` now records each PG's `last_user_version`. `recover --yes` has no pause and skips the queries.

## Directory commits

One barrier per depth would be 1,000 barriers for a deep chain, and one object would not hold a billion keys. Adjacent
depths with at most 10,000 directories in total share an object, and one atomic write commits them together. A larger
depth is sharded and has a barrier of its own.

## Journals

Moving the header past the old entries is cheaper than removing their objects. But a later recovery that has lost
the header salvages every object that it lists, so the objects are removed and saved as undo images.

## What real Ceph found and the in-memory store did not

- A publisher that woke after undo left 8 empty dirfrags. It had created them, and the engine's cancellation, which
  is not an `Error`, skipped their removal. Object writes now bypass the attempt's interruptible store.
- With the state pool over its quota, `recover` hung. Writes had `FULL_TRY`, but a watch is a write too: it blocked
  for 30 s and was retried forever. The flag is now on the I/O context, and the command exits in 0.2 s.
- One run crashed with SIGSEGV in librados's `io_context_pool` thread, in `pthread_rwlock_wrlock` near address 0.
  The inferred cause is a notification that completes during the shutdown, so the client now drains them first. 280
  runs of the old binary did not reproduce it. A test with 200 notifications in flight later did.
- A wrong guess in a test: `status` right after a SIGKILL does not list all completed stages, because progress is
  written with lease renewals. The test now compares the stages' stored end times with the time of the kill.
