# A file in a purge queue returns to its path without a finding

**Found by** a tester, a model, who read the fix in `bug-abandoned-purge-queue.md`. It is a regression of that fix.

**How it showed.** Rank 1 had queued a file for purging. Both journals and the MDS map were lost. `recover` left the file at its path,
and no finding named it.

**Cause.** If rank 0's journal is damaged, `find_abandonment_time` takes every purge of a rank that is not in for abandoned, and
`discard_earlier_deletion` drops the deletion without a finding.

**Fix.** Unless rank 0's journal is complete, such an inode is reported as `possibly-deleted`.

**Rejected.** Applying the deletion: after `ceph fs reset`, a file that users have read for months leaves the same records.

**Cost.** The file is also reported if it has been served since, while rank 0's journal still starts with a reset.

**Tests.** `QueuedPurgeIsReportedIfRankZeroHasLostItsJournal`, and `test_queued_purge_of_inactive_rank.py`.
