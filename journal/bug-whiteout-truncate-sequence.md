# Writes to a restored file read back as zeros (G1)

**Found.** By the random feature workload, in a review by a model. A file was truncated and purged under a snapshot, and the
journal was lost. The recovery restored its dentry. Later synced writes to it read back as zeros.

**Cause.** The purge leaves a whiteout, which keeps the `truncate_seq` of the removed object. No read returns that sequence,
and the OSD discards each write with a lower one.

**Fix.** If object 0 of a linked file is a whiteout, its `truncate_seq` is raised by 2^20.

**Cost.** None measured. Whiteouts of later objects are not considered, since not every scan path lists them.

**Tests.** `WhiteoutTest`, and `test_writes_are_stored_after_a_lost_truncation_and_purge`.
