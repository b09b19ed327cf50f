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

**Open.** Objects after the end of the data stay single, unless they are whiteouts or a truncation hides the whole span: the known issue `trailing-object-memory`.

**Tests.** `ObjectSpanTest` compares 20,000 random files with and without spans. `test_large_file_memory.py`.

## The names of a directory

**Problem.** The stored names of a deleted, renumbered or wrongly fragmented directory were joined with its other records in memory. 256,000 raised the peak from 46 to 430 MiB.

| Option | Result |
|---|---|
| One pass for each range of name hashes | 163 MiB under a limit of 128 MiB, but each pass reads every fragment: 108 s, and 360 s for twice the entries. Removed |
| Emit the names, and settle them in a second stage (chosen) | 128,000 names add 27 MiB under a limit of 32 MiB, and 1.28 million add 38 MiB |

Only a directory with more than 2,048 such entries goes to `settle-listed-names`, so most jobs skip that stage. With the shortcuts disabled, all do, which lets the random histories compare the two.

**Test.** `test_large_directory_memory.py`.

## A long journal

The undo images copy whole journal objects. 440 MiB of journal took 310 MiB under a limit of 64 MiB. With the present engine it takes 120 MiB, and 2,152 MiB of journal take 173 MiB.
That is up to 29 MiB for each thread, which holds several copies of a 4 MiB object whatever its share is. A cap on those threads was not built. `test_journal_image_memory.py` has the smaller case.
