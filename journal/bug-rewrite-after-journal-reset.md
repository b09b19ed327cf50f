# A file that was rewritten after a journal reset got the discarded bytes appended

**Found by** a tester, a model. A stock journal reset discarded 9 MiB of growth, the user wrote 10 bytes to the empty file, and
`recover` made it 9 MiB again, as `size-grown`.

**Cause.** An [earlier fix](bug-foreign-data-objects.md) compared an object that starts beyond the size with the btime, so a later
recorded write did not outdate it.

**Fix.** That exception is deleted: every object is compared with the mtime.

**Cost.** A discarded append that an overwrite in place has followed leaves the same evidence. It keeps the size that the MDS has
served, and its bytes are `data-unreferenced`.

**Tests.** `LaterObjectBeforeARewriteIsUnreferenced`, and `test_rewrite_after_journal_reset.py`.
