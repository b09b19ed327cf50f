# A deleted file regains a hard link after a replacement

**Found by** a tester, a model, with random histories, as a regression of [the fix for queued purges](bug-queued-purge-after-restart.md).

**Steps.** A client removes both names of a file, the MDS queues its purge, and the journal is lost. The plan has `deleted` and `link-removed`.
After `publish --subtree /lost+found`, the mount no longer shows the link, and writes to an unrelated directory. After `recover --restart`, the link
is back, with the finding `link-count`. In the random history, a snapshot also gained five names that an uninterrupted recovery does not give it.

**Cause.** `scan_purged_files` (`src/recovery/inherited/purged_files.cc`) cancels the purge item once the dentry in lost+found is stored. That item is
also the only evidence against the file's links in directories that the job has not written, and dates the deletion for snapshots.

**Fix.** A cancelled item still removes every hard link, since the mount can create none, and its snapshot context still applies.

**Test.** `test_queued_purge_with_unpublished_directory.py`. The random history with the snapshot was not repeated.
