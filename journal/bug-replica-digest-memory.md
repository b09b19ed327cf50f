# The digests through librados exceed the memory limit

**Open. Found by** a model that tested the [digests](replica-digests.md). `test_replica_digest_memory.py` shows it, as an expected failure.

**Symptom.** With `--memory-limit 128MiB`, 2 replicas and dentries with 60 kB of xattrs, `plan --scan-path agent` peaked at 190 to 309 MiB, against 83 to 99 MiB before the digests. The peak did not grow from 16 to 48 directories.

**Cause,** from reading the code: `digest_copies` reads pages of 512 omap keys, up to 128 at a time, outside the task's memory budget.

**No fix was tried.** The pages need sizes from the budget and the previous page, as in `PoolWalker`. That adds round trips for each dirfrag, which need measuring.
