# The names of a deleted, renumbered or wrongly fragmented directory are held in memory whole

**Found by** a model, by reading the stage `settle-names`.

**How it shows.** 256,000 misplaced entries raise the peak memory of `plan` from 46 to 430 MiB, with a limit of 64 MiB.

**Cause.** `read_misplaced_entries` collects the stored names, and joins them with the directory's records.

**Failed attempt.** One pass for each range of name hashes kept the peak at 163 MiB with a limit of 128 MiB. But each pass must read every
fragment that has foreign hashes, so the test took 108 s, and 360 s with twice the entries, on a loaded host. It was removed. A fix needs a stage
that emits the stored entries into the names dataset, so that the shuffle sorts them.

**Why it loses nothing.** The names are all there, so the plan is the same with any amount of memory. A planner that the kernel kills has
written nothing to the filesystem, which is unchanged until the plan is committed. The job resumes from its committed tasks on a host with more memory.

**Test.** `test_large_directory_memory.py` stays an expected failure, because the limit is still exceeded.
