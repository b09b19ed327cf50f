# One very large file exceeds the memory limit

**Found by** a reviewer, a model, by reading. On real Ceph it was worse than predicted: `plan` with a limit of 128 MiB took 811 MiB
for one file of 1 TiB, the default `max_file_size`, that had lost its dentry.

**Cause.** Such a file's mtime needs the stat of every object, and the planner read all of them in one batch, at about 3 KiB
each. Apart from that, the evidence of an inode has one record for each of its objects.

**Fix, in part.** The stats are read in batches of 2,048. A file of 140,000 objects now adds 119 MiB under that limit, and
50 MiB under one of 16 MiB.

**Open.** The records are still held whole. About 25 rules read that list, so a summary of index ranges in its place was not
attempted. The names of one [large directory](bug-large-directory-memory.md) are held whole too.

**Why it loses nothing.** No record is dropped, so the size and the findings do not depend on the memory. A planner that the kernel kills has
written nothing to the filesystem, and the job resumes from its committed tasks on a host with more memory.

**Cost.** One more round trip for each 2,048 objects of such a file.

**Test.** `test_large_file_memory.py`. Its case with 16 MiB stays an expected failure, because the limit is still exceeded.
