# A task that computed on one large inode or directory was copied

**Found** by a model, with `bench/skewed_filesystems.py`, after a tester's lead. With a million links to one inode, four threads and a limit of 128 MiB, `recover` peaked at 1,457 MiB.
With a million lost inodes, `fill-lost-found` showed no progress for a minute.

**Cause.** Only a checkpoint counted as progress, or [a reply in a task of one key](bug-slow-journal-copies.md). One key's records have no checkpoint between them, and `fill-lost-found` has none at all.
So after 3 s such a task was copied, and then its copies were. Each held the whole inode.

**Fix.** An attempt reports its thread's CPU time, and each further 100 ms counts as progress. A thread that waits for a dead OSD or the monitors uses none, and a paused process sends no report, so both are still copied.
The million links now take 522 MiB. `recover` of the million lost inodes takes 138 s of CPU instead of 252, in one run each on a loaded host.

**Rejected.**

- Counting replies in every task. The large inode's task makes no request while it sorts and places, and a task behind a slow OSD would no longer move to a replica's device.
- Checkpoints in `fill-lost-found`. A bucket's number depends on all earlier records, so each part of a split task would have to read those again. A failure repeats the stage.

**Cost.** One `clock_gettime` and one varint for each attempt in a report. A task that computes for seconds on a slow host, without a checkpoint, is no longer copied to a faster one. That was not measured on many hosts.

**Test.** `JobFaultTest.AttemptThatComputesWithoutACheckpointIsCopiedOnlyOnceItBlocks`. `BlockedAttemptOfALiveAgentIsCopied` is the nearest case in which a copy must start.
