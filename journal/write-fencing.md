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

## One writer

In 0.1.0 each caller followed the three steps by convention, and the mount's code relied on its lease being blocklisted.
Reopening ran the same code in a coordinator, which nobody blocklists. One that was paused in the replay of a truncation
removed data that a client had written and synced since. A review of every write found more of the kind:

| Late write | Why nothing stopped it | Now |
|---|---|---|
| A replayed truncation or file backtrace | No version in the log, because data writes change it | The version is read when the step is applied |
| A replayed creation | An exclusive create succeeds again after the MDS purges the file | Empty object first, then a second check |
| The mount's data, after an operator starts an MDS | Nobody blocklists the mount then | Version guards for data too |
| The mount's data, after a timeout and a clean unmount | A released lease is not blocklisted | The lease is kept. The simulation found this one |
| A rollback, after the next job has published | The phase `abandoned` never ended, and a deleted job reads as abandoned | Only the newest existing job writes |
| Any write of a job whose plan is corrupt | Nobody can list the objects whose versions must change | The writer registry |

Blocklisting only the coordinator would have fixed the first two rows. Passing a guard object to each function would have
left `store.write_object` available beside it. So `Backend` keeps the writable store private, and `FilesystemWriter` takes
the versions as arguments and runs the check itself, which fixes the order of the steps.

The registry has an entry for each batch, not for each process, so that replacing a job does not blocklist its healthy
agents. That costs two writes to the state pool for each batch of up to 512 objects. It was not measured on many hosts.

The mount pays a read of the control object and of the MDS map for each write, and clears its log slot, so that an
acknowledged truncation is never replayed. Measured on real Ceph 16.2.15 with one OSD on tmpfs, on a 32-core host with a
load average of about 40, in alternating runs:

| Through the mount | 0.1.0 | One writer |
|---|---|---|
| Create, write 100 bytes and close; ms per file, over 200 files | 19.5, 19.4, 16.8 | 41.7, 43.9, 32.2 |
| Write 64 MiB; s | 0.55, 0.55, 0.54 | 0.70, 0.74, 0.80 |

The first end-to-end test of the paused truncation passed on 0.1.0. A woken coordinator notices the loss of its lease
before its next batch, so only the rest of the current batch of 1,024 objects is removed. The test now has data there.

## Full pools

A data pool at its quota stopped publication at the first missing backtrace object, and only an MDS can purge. Repairs now
have `FULL_FORCE`. They use an I/O context without `FULL_TRY`, because the OSD's source exempts that flag from the
failsafe ratio too. Job state is not forced: it can be large.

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

0.1.0 never committed a directory before a changed one below it. `--subtree` below a top-level directory that had lost
its dentry therefore published the whole filesystem. Showing only that one new dentry in the parent would mix the
parent's two views. The ancestors are now committed whole and alone. The cost is that a rebuilt sibling has a name, and
gives EIO until it is published, as any directory with a lost dirfrag does.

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

## The steps of a guarded write

A write has three steps: learn the object's version, check the precondition, and write under `assert_version`. The
precondition is the job's phase, a job that is not stale, and the lease of a coordinator or mount. An absent object is
created empty, and the steps then repeat. A writer whose precondition has ended removes the empty object that it
created. If it is killed first, `undo` or the next job does.

| A writer is paused after its check, and wakes after | Its write fails because |
|---|---|
| Reopening | Another process has made the same write, so the version has changed |
| `undo` | Undo has restored or touched every planned object, and it is blocklisted |
| A later job, or `cleanup` | It is blocklisted. Each batch is registered in the state pool until its results arrive |
| The loss of the mount lease | It is blocklisted. A mount with a write that timed out does not release its lease |

After a failed guard a publisher reads the object: the planned bytes are success, and anything else stops the job.
Its writes keep the object's mtime.

Before its first write to a planned object, the mount applies the change itself and stores a claim. Publishers
skip claimed objects.
