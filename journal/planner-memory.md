# The planner's memory for one large file or directory

The limit did not hold for one inode with many objects or names. Peaks are those of `plan --threads 4` on real Ceph 16, from one run each. An empty filesystem
takes 55 MiB now, and took 46 MiB.

## The objects of a file

**Problem.** A file of 1 TiB that had lost its dentry took 811 MiB under a limit of 128 MiB. Its mtime needs the stat of every object, and the evidence had one record for each.

| Option | Result for 140,000 objects |
|---|---|
| Read the stats in batches of 2,048 | Adds 119 MiB under a limit of 128 MiB, and 50 MiB under 16 MiB. The records stayed |
| Runs of objects with equal stats | Not built. The records arrive in the order of their encoded bytes, and a sparse image has no long runs |
| One span for the middle of the file (chosen) | Adds 24 MiB and 17 MiB |

Above 2,048 objects, the indexes go into a bitmap. The first 4 and the last 1,024 stay single, and one record with the maxima of their stats represents the others.
Most rules need only a maximum or an existence, so they are unchanged. The rule that finds the end of the data asks for more single objects if it reaches the span.
The builder and the rules alone, with 25 million objects (105 TB) and no store, peak at 29 MiB.

**Cost.** The stats that a scan has given for such a file are dropped, and read again if a rule needs them. Each hole takes 16 bytes.

**Objects after the end of the data** stayed single at first, because the rule doubled the single objects until it reached that end. An interrupted truncation of many terabytes leaves millions.

| Option | Result |
|---|---|
| Accept a span whose objects are all empty | Not enough: one span has the data and the objects after it |
| Cut the span into runs of equal stats while it is read | Not built. What counts as equal depends on the recorded size and times, which only the rule knows |
| Bisect a span until the rule treats all objects of each part alike (chosen) | 140,000 empty objects add 13 MiB under a limit of 16 MiB, where the test had allowed 24 and failed |

A part stays a span if its objects are all empty, all hidden by a truncation, or all foreign. The last needs the minima of their stats too. Each bisection reads a half again, so a boundary costs up to twice the span's reads more.
Objects that alternate between these kinds still become single.

Wrong guess: that only the search for the end looks at objects after it. Striped layouts in the random test found two other rules: one examines the file's last object set (seed 2,766), and one the last
written set (seed 846,607). Both sets now stay single, and 3 million seeds passed once.

**Tests.** `ObjectSpanTest` compares 20,000 random files with and without spans. `test_large_file_memory.py`.

## The names of a directory

**Problem.** The stored names of a deleted, renumbered or wrongly fragmented directory were joined with its other records in memory. 256,000 raised the peak from 46 to 430 MiB.

| Option | Result |
|---|---|
| One pass for each range of name hashes | 163 MiB under a limit of 128 MiB, but each pass reads every fragment: 108 s, and 360 s for twice the entries. Removed |
| Emit the names, and settle them in a second stage (chosen) | 128,000 names add 27 MiB under a limit of 32 MiB, and 1.28 million add 38 MiB |

Only a directory with more than 2,048 such entries goes to `settle-listed-names`, so most jobs skip that stage. With the shortcuts disabled, all do, which lets the random histories compare the two.

One run on the synthetic store rebuilt a directory of 10 million entries, with `--files 13400000 --objects-per-file 1 --directory-percent 1 --largest-directory 10000000 --lose-metadata-pool --seed 84`,
and had no mismatch. Its agent had 2 threads and a limit of 256 MiB. It had peaked at 186 MiB when the names were settled, and at **295 MiB, above the limit,** during `trace-paths`. That includes the program
and the generator's tables.

That excess, and one at a far smaller size, [are fixed](bug-rebuilt-directory-memory.md).

**The test's margin.** CI on Ceph 18 measured a growth of 48.3 MiB for the 128,000 names, above the test's bound of 48; other runs gave about 45 on both releases. The peak is in `build-objects`,
on top of the heap that `settle-listed-names` leaves with the allocator. That stage held 8,192 names whatever its budget, and now holds fewer under a small one. `build-objects` frees an object's edits and
planned values earlier. The growth is now 39 to 40 MiB in three runs. Smaller thread caches in tcmalloc saved 8 MiB too, but were not adopted, because they may slow every job.

**Test.** `test_large_directory_memory.py`.

## A long journal

The undo images copy whole journal objects, so one record has 4 MiB. `plan` took 120 MiB under a limit of 64 MiB for 440 MiB of journal, and 173 MiB for 2,152 MiB.

**Wrong guess:** that this was all, at up to 29 MiB for each thread. Only `plan` had been measured. The later stages read those records, and a cursor held a decoded block of each of its
sequences, so their memory grew with the journal.

| Option | Result |
|---|---|
| Fewer threads for these stages | Not built. One cursor alone exceeded the limit |
| Consecutive keys for a journal's objects | Not built. It changes a stored key, and large dirfrags have the same cause |
| A cursor takes the key of a block above 1 MiB from the index, and reads the block when it returns it (chosen) | Nearly all of the gain in the first two rows below. Such blocks have no readahead |
| The writer frees each copy of a record as soon as it has the next (chosen) | About 6 MiB for each thread: with the first change alone, the third row had 199 MiB |

Peaks of `recover --keep-offline` on real Ceph 16 with incompressible journal objects, from one run each. An empty filesystem takes about 60 MiB.

| Journal, MiB | Limit, MiB | Threads | Before, MiB | With both changes, MiB |
|---|---|---|---|---|
| 400 | 64 | 2 | 579 | 108 |
| 600 | 44 | 2 | 821 | 116 |
| 400 | 128 | 6 | 202 | 161 |
| 2,000 | 256 | 12 | 339 | 248 |

With 16 MiB for each thread, which is the least, the journal adds less than the limit in the last two rows, and 57 MiB under the limit of 44 MiB.

**Tests.** `test_journal_image_memory.py`, and `RunTest.CursorReadsALargeRecordOnlyWhenItReturnsIt`.
