# Before a plan, the mount refused the holes of a file that had shrunk since a snapshot

**Found by** a tester, a model. A file was snapshotted, shortened and extended again, and all of that was stored. Reading it gave ESTALE.

**Cause.** [An earlier fix](bug-mount-removed-later-object.md) took every clone that is longer than its head for a deletion.

**Fix.** A clone counts only if its head is empty.

**What remains.** The holes of a file with an object that was emptied after a snapshot give ESTALE until the plan. These two
histories both leave a dentry that was truncated to 0, a clone from before the truncation, and an empty head with the dentry's `truncate_seq`:

1. Write, snapshot, truncate to 0, extend by a truncation, flush the journal.
2. Write, snapshot, truncate to 0, write, flush the journal, delete both links, reset the journal.

On Ceph 16, both gave the same snap set, object size and xattr names. Zeros are right for the first, and wrong for the second. That rules
out comparing the clone's `truncate_seq` with the head's. By reading, the head's mtime does not tell them apart either: an MDS wrote last in
both, a backtrace in the first. ESTALE is the answer that is never wrong data.

An attempt to trust a journal that looks complete [served zeros](bug-mount-deleted-file-after-journal-reset.md) for a deleted file.

**Test.** `test_mount_sparse_file_with_clone.py`, which for an emptied object asserts the ESTALE, and the bytes after the plan.
