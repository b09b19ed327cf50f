# A job failed under a lowered `osd_max_write_size` (L21)

**Found by** a reviewer, by reading, and reproduced by a tester; both are models. With a limit of 8 MiB, each `recover` ended with
"Message too long". With 11 MiB, which suffices for an MDS, so did the write of a dirfrag with 15 MB of new dentries.

**Cause.** A run was one write of up to 8 MiB, plus a record. A part of a dirfrag's change had 16 MiB of prior and planned bytes,
and all of them could be planned ones.

**Fix.** Runs, stage descriptors and the move log are written in pieces below 4 MiB, the option's minimum. A part has at most
8 MiB in either direction, which is less than an MDS writes by default. Any write that an OSD still refuses names the option and
a command that raises it, after which the job resumes.

Parts of 3 MiB were rejected: an ordinary dirfrag of 10,000 entries would then take two writes in every cluster.

**Cost.** A dirfrag with 8 to 16 MiB of new entries takes two writes. Under a limit of 8 MiB or less, a large dirfrag stops the job
until the limit is raised.

**Tests.** Three in `test_pool_settings.py`, and `ManyRunsTest`.
