# A file that was rewritten after a journal reset gets the discarded bytes appended (open)

**Found by** a tester, a model. A stock journal reset discarded a file's growth from 0 to 9 MiB. In later service the file was
written again with 10 bytes. A recovery of the undamaged filesystem made it 9 MiB, as `size-grown`.

**Cause.** `is_written_after_record` compares an object that starts beyond the size with the btime, so a recorded write that is
later than that object does not outdate it. `O_TRUNC` on an empty file does not raise `truncate_seq`. The btime bound came with
the second fix in `bug-foreign-data-objects.md`.

**Not fixed, and not yet tried.**

**Test.** `test_rewrite_after_journal_reset.py`, expected to fail.
