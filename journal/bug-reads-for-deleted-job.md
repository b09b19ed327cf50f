# `cleanup` and `recover` read 4,224 objects for each deleted job

**Found by** a model that reran the black-box cases `interrupted_cleanup` and `interrupted_cleanup_control`. They delay each reply of an OSD, and
timed out. It is a regression of [the fix for a restricted key](bug-cleanup-after-deleted-predecessor.md).

**Cause.** A deleted job and one that has lost its job and control objects differed only in the latter's evidence. So `restore_job`
(`src/recovery/lost_job_objects.cc`) probed every possible shard of the move log and every orphan directory. That fix moved the probe before
the check that a repair is unfinished.

**Fix.** A deletion first stores the omap key `deleted/<n>` in the job counter, and a job with that key is not probed. The key is removed
if a damaged counter leads to the same number again. Earlier releases ignore it.

**Rejected,** without trying. The former order needs the metadata pool. The move log is sparse, so a sample of its shards proves nothing. A listing
reads every object of a shared pool.

**Cost.** One write for each deletion. A job that an earlier release has deleted, or whose key was lost with the counter, is still probed.

**Test.** `DeletedJobTest`. Its first case counted 4,229 and 4,234 reads without the fix, and allows 32.
