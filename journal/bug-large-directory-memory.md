# The names of a deleted, renumbered or wrongly fragmented directory are held in memory whole (open)

**Found by** a model, by reading `settle_names`.

**How it shows.** 256,000 misplaced entries raise the peak memory of `plan` from 46 to 430 MiB, with a limit of 64 MiB.

**Cause.** `read_misplaced_entries` collects the stored names, and joins them with the directory's records.

**Failed attempt.** One pass for each range of name hashes kept the peak at 163 MiB with a limit of 128 MiB. But each pass must read every
fragment that has foreign hashes, so the test took 108 s, and 360 s with twice the entries, on a loaded host. It was removed. A fix needs a stage
that emits the stored entries into the names dataset, so that the shuffle sorts them.

**Test.** `test_large_directory_memory.py`, expected to fail.
