# The purge queue of a rank that `ceph fs reset` had stopped deleted files that were in use

**Found by** a tester, a model. The reset discarded an unlink, users wrote to the file again, and `recover` moved it to
`lost+found/deleted` and removed its hard link.

**Cause.** Only the [journal](bug-rank-stopped-by-reset.md) of such a rank was recognized as abandoned. No MDS runs its purge queue.

**Fix.** An item of a rank that is not in is abandoned if rank 0 has served the whole tree since, if the stored dirfrags contradict
that rank's journal, or if rank 0's journal is too damaged to tell. It then does not delete an inode that has a stored link and objects.

**Gap.** The end-to-end test failed in some runs. The rank had exported all of its subtrees, so its journal applied, and that can list the
inode as destroyed. That list is now treated like the queue.

**Cost.** With a damaged journal of rank 0, a deletion that only such a queue records is reverted, as an MDS would revert it. Each
rank that is not in costs two to four more reads of rank 0's journal. One appended field in the evidence.

**Tests.** `AbandonedJournalTest.*Purge*`, and `test_abandoned_purge_queue`.
