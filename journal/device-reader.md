# Reading a running OSD's devices

Through librados an object costs 150 µs of CPU, and the object class needs a restart of every OSD. A prototype read BlueStore's
RocksDB from the devices at 3 µs. It left four problems: wrong results under compaction, 500 MiB for each full WAL, a retry
of the whole PG after each deleted file, and three disk reads for each 256 KiB.

Unless stated, figures are from real Ceph 16.2.15: one OSD on tmpfs with 1,051,044 objects and 851,072 dentries, compacted or
with 760 MB of WAL, on a host with a load average of 70 to 140. They are CPU times, and vary by 30% between runs.

| Three alternating runs | Prototype | Product, limit 256 MiB |
|---|---|---|
| Compacted | 2.3 to 2.8 s | 1.6 to 2.0 s |
| Full WAL | 7.5 to 9.3 s, 587 MiB | 3.2 to 4.2 s, 139 MiB |
| Of which opening | 5.0 to 6.6 s | 1.3 to 1.8 s |

## Validation

Checksums do not detect a reused extent. The unit test makes that deterministic: two tables with the same keys and value
lengths occupy the same extents, and a snapshot of the first returns the second's value with a valid checksum. So each read
is checked against the BlueFS log before anything parses it.

- A failed read marks the whole open database as failed, and every step of every iterator tests that mark. RocksDB's own
  status is not enough: it ignores a failed read of a table's properties, and its later releases fix iterators that skip
  keys after an error.
- A transaction with the expected UUID and sequence number but a wrong CRC is retried, and then an error. The prototype took
  it for the end of the log, so one damaged block would have disabled validation silently.
- Newer versions of BlueFS structures are refused although they claim compatibility. Version 2 of the fnode lets a WAL extend
  past its logged size, so a reader that ignored the version would miss the newest writes.
- A damaged or discontinuous WAL is never taken for a shorter one. Only a record that the end of the file cuts is omitted.

**The long run found a double free in RocksDB 7.8.3.** It needs a table of level 0 with range deletions, followed by one that
fails to open; the short test passed. ASan showed the destructor of the merging iterator freeing one pointer twice. An
iterator that ignores range deletions now opens those tables first. The unit test aborts without that.

## The WAL

| Option | Result |
|---|---|
| RocksDB's replay with a `WalFilter` (the prototype) | 5 to 6.6 s and 587 MiB. Every reopen repeats it. |
| Keep only keys and offsets, and read values on demand | Not built: one random read for each object. |
| Spill to a temporary file | Not built. Always one pass, but it writes up to 3 GB to the root disk of a storage server, and the sandbox could no longer forbid writes. |
| Own replay into compressed partitions, sorted on demand | Chosen. 514 MB of entries take 94 MB. |

RocksDB sees one empty WAL file. A `WalFilter` remains, because its callback is the only public source of each column
family's log number. The replay appends each operation to the partition of its pool, position and column family, so it does
no comparison; with only other pools' keys it takes 0.3 s. A cursor sorts one partition when it reaches it. A later state
replays only the new tail, which matters because each PG is probed with a write before it is read.

**Passes.** The first version gave each snapshot its own index and its own passes. At 64 MiB it made 17 passes (31 s), because
the test program read PGs by index, not by position. Concurrent cursors would have dropped each other's partitions at every
window. Now the snapshots between two flushes share one index, and each sees a prefix of every partition. A thread that
needs a dropped group waits until the others finish or wait, and the passes move in one direction. At 48 MiB, 1 and 8
threads both need 5 passes.

A pass still compresses groups that it later drops. Predicting them from the previous pass might save a third; not tried.

**Parallel replay.** Measured on one of 8 OSDs with 2 million objects: 328,629 objects, 273,995 dentries and 580 MB of WAL, at a load average of 100.

Each thread replays 4 MiB of a file by itself. It skips the fragments that continue an earlier batch, reads past its end to finish its last one, and
compresses one chunk for each partition. The main thread only appends the chunks, and checks that the offsets and the sequence numbers are contiguous.

| Limit of 308 MiB, 4 threads | CPU s | Of which the replay | Index, MB |
|---|---|---|---|
| One thread replays; zstd | 3.3 to 3.4 | 1.8 | 76 |
| Ranges in 4 threads; LZ4 | 2.4 | 1.6 | 121 |

With a second OSD and one thread, the ranges alone gained no CPU time (1.9 to 2.3 s against 1.9 to 2.0), and LZ4 gained a quarter (1.4 to 1.6 s).
The replay's wall time was 0.9 to 1.7 s on the loaded host; it has not been measured on an idle one.

- Wrong guess: that LZ4 is several times faster here. It compresses these entries at about 600 MB/s, and higher accelerations only cost memory.
- LZ4 would not fit a WAL of 1 GiB into 154 MiB. So it is used only while the remainder would fit with zstd.
- Four threads with ranges of 1 MiB, for a limit of 52 MiB, failed: the smaller chunks needed 4 passes instead of 3, and 16 CPU seconds instead of 11.
- Windows that overflow decompress their partition again. After the replay, 1, 4, 8, 16 and 32 cursors took 0.6, 0.7, 0.8, 1.2 and 1.6 CPU seconds.

## CPU

| Change | Compacted OSD |
|---|---|
| First version | 3.0 s. 36% of it was the software CRC-32C of Debian's RocksDB. |
| Blocks verified in the file layer with Ceph's CRC; fixed-size copies in `decode_object_info` (4% of the samples before) | 2.0 s: 1.1 µs for an onode and 0.6 µs for a dentry |

Omaps are read by stepping forward from the previous object, since they are in the same order as the onodes. A seek is
used only after 16 steps or backwards.

## Memory

Wrong guess: that accounting for buffers bounds the process. With a limit of 48 MiB, 8 threads and no WAL, it grew by 141 MiB.
Aligned buffers that one thread allocated and another freed fragmented every thread's heap. Mapping them, with one spare
mapping per thread, gave 55 MiB. `malloc_trim` between passes, with a lower capacity of the read-ahead on fast devices, took
8 threads with a full WAL from 180 to 113 MiB, and the mappings to 81.

## A disk of 150 IOPS

Each read costs two more for its validation, so 75 MiB/s needs reads of about 3 MiB. An iterator has a stream for each level
of each column family, and the last level has most of the bytes. A fixed read-ahead would spend the memory on the others. So a
stream's next read is its share of the bytes consumed since its previous one, times the capacity.

Large reads cost time on a fast device, through page faults and cache misses. The `rotational` flag does not show a cap or a
busy disk, so the size follows the measured latency.

Useful MiB/s on a loop device capped at 150 IOPS and 150 MiB/s, one run each:

| Limit, threads | Proportional reads | Threads share a validation | Threads take turns |
|---|---|---|---|
| 48 MiB, 1 | 81 | | |
| 48 MiB, 4 | 41 | 51 | |
| 48 MiB, 16 | | 30 | 67 |
| 384 MiB, 1 | | 105 | |
| 384 MiB, 4 | 67 | 79 | 74 |
| 64 MiB, 8 | | | 78 |

**Small PGs.** The OSD of the parallel replay, compacted, has 410 MiB in about 40 PGs, or 2 MiB per stream. With 308 MiB and 4 threads it missed half the bandwidth:

| Change, each on top of the previous | Reads | MiB read | Seconds |
|---|---|---|---|
| None | 749 | 588 | 8.2 |
| A turn starts alone, and ends with its PG | 436 | 425 | 5.1 |
| First reads of up to 4 MiB; segments stay after their stream has left | 376 | 418 | 5.1 |
| Segments of up to 16 MiB, and first reads sized for one turn | 280 | 419 | 4.2 |

The whole scan also reads each probe's log entry, and its threads reach the reader in a slightly different order. `plan --threads 4` on one OSD of 336,340 objects, of which
one thread reads 431 MiB. The throttle counts a request for each 1,280 KiB:

| Change | Requests | MiB read | Seconds of the scan |
|---|---|---|---|
| The rows above; segments that a stream has left are evicted first | 988 to 1,018 | 541 to 570 | 6.4 to 6.8 |
| Plain LRU instead | 872 to 964 | 456 to 477 | 5.8 to 6.3 |
| A first read includes a small gap before it | 749 to 842 | 449 to 460 | 4.7 to 5.6 |
| Latency counts only if the thread slept | 819 to 1,028 | 473 to 543 | 5.3 to 6.1 |
| Hysteresis for "slow" (today) | 782 to 829 | 458 to 466 | 5.0 to 5.3 |

That is 81 to 85 MiB/s of useful bytes, at a load average of 160. The full WAL of 553 MiB takes 464 reads and 6.4 s, or 86 MiB/s. A reader of 64 MiB reaches only 71 MiB/s.
Two of three reads are still validations. Eight capped OSDs at once took 6.0 s instead of 9.3, in one run each on a loaded host. The busiest read 466 MiB in 967 requests, which is only just half its bandwidth.
A real hard drive was not available.

Wrong guess: that a segment which its stream has left is the best to evict. The tails of earlier PGs then filled the cache, and displaced the starts that the next PG needed.

## What Ceph stores

- A backfilled replica keeps its old `last_user_version` until the next write of a client: 3 against the primary's 304, with
  equal `last_update`. That version can reject a good replica, so the marker in the PG log is the better proof.
- After a split `num_objects` is an estimate, which `stats_invalid` marks. The count is then not checked.
- The OSD returns an empty omap unless its own record has the omap flag, whatever keys are stored. The reader does the same.

## The long comparison

A scan reads every PG of three pools on one OSD, with two pauses of up to a second. Half of the scans share one reader for
each OSD. The others open their own, with 12, 24 or 64 MiB. No run gave a wrong record.

| Ceph | Layout | Scans | Accepted PGs | Invalidated reads | Compactions, moves, restarts |
|---|---|---|---|---|---|
| 16.2.15 | Default | 741 | 14,681 | 407 | 166, 83, 83 |
| 16.2.15 | DB and WAL devices | 420 | 7,043 | 8,529 | 80, 40, 40 |
| 18.2.7 | Default | 288 | 6,232 | 174 | 112, 56, 56 |
| 18.2.7 | DB and WAL devices | 288 | 2,890 | 1,593 | 23, 12, 11 |
| 18.2.7 | Unsharded | 288 | 3,097 | 3,574 | 23, 12, 11 |

Twelve PGs were given up after 16 stale states, with tables of 1 MiB under continuous writes. The first row precedes the second
of these fixes. Earlier runs ended as follows:

| End | Cause | Change |
|---|---|---|
| Abort | RocksDB's double free | See above. |
| An omap was reported as changed | The OSD's log shows its copy deleted and backfilled within 0.7 s, which changes every onode id. | The object's version is compared instead of the onode's bytes, and the read resumes under the new id. |
| One group of the WAL exceeded its 6 MiB | Probably repeated backfills of incompressible omaps. The refusal is intended. | The test counts it as a rejection. |
| librados timed out on Ceph 18, twice | With a fault every second, a PG stayed unresponsive; one run logged unfound objects. | The test waits for clean PGs between faults, and shortens the read lease. |
| An OSD of Ceph 16 could not start, three times | Its own replay of the BlueFS log asserts that a file is linked twice. Only the layouts with tables of 1 MiB had it. | The test is skipped if that assertion is logged and no scan was wrong. Two runs ended so, after 171 and 741 correct scans; the second is the only long run of the unsharded layout on Ceph 16. |

Without validation, the paused scan of a real OSD ended in a checksum error in each run whose output was read. Only the unit
test has shown a wrong value. Each of nine fuzz targets ran for 90 s, and four for 120 s more, with no failure.

With the parallel replay and `--skip-validation`, the test under faults failed in all three layouts, with 1 to 20 reads of damaged tables. Each of eleven fuzz targets ran for 20 to 45 s.
