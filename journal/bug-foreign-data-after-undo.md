# A rollback adds discarded bytes to a file

**Found by** a tester, a model, by reading the uses of an object's last writer after `bug-mtime-after-undo.md`.

**How it shows.** A journal reset has discarded a write, and the file was then rewritten with fewer bytes and renamed twice. The first
job keeps its size. After `undo`, the next job extends it over the discarded bytes.

**Cause.** The first job rewrites the backtrace, so nsrebuild is the last writer of object 0 after the rollback.
`is_written_after_record` (`src/merge/file_data.cc`) then takes the mtime of the MDS's backtrace write for that of a client's append.

**Fix.** The next job uses the last writer that the first job stored. `bug-mtime-after-undo.md` has the design, its cost and what is still open.

**Considered and dropped, without code.** Ignoring each writer after the failure would lose a real append to an object that a rolled-back
job has written.

**Test.** `test_foreign_data_after_undo.py`.
