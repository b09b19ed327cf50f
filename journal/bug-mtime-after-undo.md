# An open file loses its mtime after a rollback (open)

**Found by** a tester, a model, who compared the repairs of random crashes before and after `undo`.

**How it shows.** A new file is open, and is overwritten and synced. Nothing is damaged. The first job gives it the mtime of that
write. After `undo` or `--restart`, the next job keeps the journal's older mtime, and reports `mtime-uncertain`.

**Cause.** The first job writes the backtrace of object 0. A rollback restores the bytes and the mtime, but not the OSD's record of the
last writer. `is_last_write_of_data` (`src/merge/open_file_mtime.cc`) then takes the object's mtime for that of a repair tool's write.

**Not fixed.** No code was tried. An undo image could keep the prior writer and its epoch for later jobs.

**Test.** `test_mtime_after_undo.py`.
