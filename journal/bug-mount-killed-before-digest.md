# A client's append makes a file unreadable if the mount was killed while it wrote that file

**Found by** a tester, a model, who read [an earlier fix](bug-append-after-truncate-size.md).

**Steps.** Through the mount, write a file and extend it with `truncate`. Overwrite its last object, and kill the mount before it clears
that object's digest. Reopen, append with a client, and read. The OSD logs `full-object read crc ... != expected`.

**Cause,** by reading. A write of a whole object sets its digest. `OpenFile::store_dirty_extents` clears it in a later write, and logs nothing
beforehand unless the file grows, so neither the next mount nor the reopening repeats that step.

**Fix.** The write of a partial object clears the digest in the same RADOS operation.

**Test.** `test_client_append_leaves_the_file_readable` in `test_mount_killed_during_flush.py`.
