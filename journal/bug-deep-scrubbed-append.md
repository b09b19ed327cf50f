# The next append overwrote an append that a deep scrub had hidden

**Found by** a tester, a model, with `test_known_scrubbed_append.py`. It had been [called undecidable](last-writer.md#a-deep-scrub-hides-an-append) and safe.

**How it showed.** A synced append; `journal reset`; an MDS; a deep scrub; `recover`. The file kept its old size, with `data-unreferenced`, and its owner's next append destroyed the bytes.

**Cause.** The scrub hides whether a client or an MDS wrote object 0 last. With complete journals, the bytes were taken for an earlier inode's.

**Fix.** The journals are not complete if a reset has ever discarded entries, and a reset leaves a trace: the old objects stay before the header's trimmed position, where no MDS deletes them.
With that trace, such a file is treated as after the loss of its journal. It grows and becomes root's, with `inode-reused`.

**Rejected.** Doing that without the trace would close and extend an intact file after an ordinary crash. Copying the object to lost+found needs a new inode with data, which no plan can create yet.

**Still open,** with an expected failure, after a rollback of the metadata pool, or the deletion of the old objects, which leave no such trace:

1. A client appends `two` to `one`, the metadata pool is rolled back, and the object is deep-scrubbed.
2. An ordinary crash leaves another user's object. The next file with that number gets `one`, the MDS writes its backtrace, and the object is deep-scrubbed.

Both leave a closed dentry of size 3, a complete journal, and an object with `onetwo`, the current backtrace, an mtime after the ctime, and an OSD as its last writer. The first needs size 6. The second has no damage, so it must keep
size 3 and its owner. The size stays, and `data-unreferenced` names the object. `test_scrubbed_leftover_is_not_given_to_the_owner` has the second.

**Attempt.** Growing the file without the trace made the first pass and the second fail, as predicted. Only a copy of the object in lost+found would serve both, and no plan can write data.

**Cost.** On a filesystem that was once reset, a scrubbed file with an earlier inode's bytes becomes root's too. No further read.

**Tests.** `test_deep_scrubbed_append.py`. `ScrubbedObjectGrowsAClosedFileOnlyIfItHasNoBacktrace` has the same object without a reset.
