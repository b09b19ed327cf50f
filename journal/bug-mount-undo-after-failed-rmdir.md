# An `rmdir` that failed with ENOTEMPTY disabled `undo`

**Found by** a tester, a model, with `test_client_undo_after_failed_rmdir.py`.

**Cause.** The transaction took the parent's dirfrag over from the publisher when it read the dentry, and only then looked for entries.

**Fix.** `rmdir` and `rename` look for entries before the transaction too. A truncation likewise checks `max_file_size` first.

**Cost.** One more read for each removed directory.

**Test.** `test_mount_undo_after_refusal.py`.
