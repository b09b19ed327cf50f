# A file that was opened after an overwrite showed the old bytes on another mount

**Found by** a tester, a model, with `test_client_stale_read_ahead.py`.

**Cause.** A flush stored the same mtime before and after the data, and a reader compared only the size, mtime, layout and truncation. So what it had read ahead
during the flush stayed valid, and refilled the page cache that a later reader shared.

**Fix.** A reader also compares the inode's version. The first of the two mtimes is one nanosecond earlier, so a copy that is made in between does not get the final one.
A new time for the last transaction would instead have changed the mtime after the writer's `fstat`.

**Cost.** Any change to an inode ends its read-ahead.

**Test.** `test_mount_stale_read_ahead.py`.
