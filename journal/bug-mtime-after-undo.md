# An open file loses its mtime after a rollback

**Found by** a tester, a model, who compared the repairs of random crashes before and after `undo`.

**How it shows.** A new file is open, and is overwritten and synced. Nothing is damaged. The first job gives it the mtime of that
write. After `undo` or `--restart`, the next job keeps the journal's older mtime, and reports `mtime-uncertain`.

**Cause.** The first job writes the backtrace of object 0. A rollback restores the bytes and the mtime, but not the OSD's record of the
last writer. `is_last_write_of_data` (`src/merge/open_file_mtime.cc`) then takes the object's mtime for that of a repair tool's write.

**Fix.** A job stores the last writer of object 0 with its plan, for the files whose size or mtime depends on it
(`src/planner/object_writers.cc`). The next job copies that dataset, unless an MDS has run in between. It uses a stored writer while the
object has the same mtime, size and `truncate_seq`: the rules only ask who set that mtime.

**Considered and dropped, without code.**

- The prior writer in each undo image. It enlarges every `ObjectChange`, and needs a lookup in the earlier plan for each object read.
- Recognizing nsrebuild as the last writer, by its client ids or by a write after the failure. That does not tell who wrote before it,
  and both answers occur: a client here, an MDS in `bug-foreign-data-after-undo.md`.

**Cost.** Two more sealed datasets in format 3, with one record for each such file and job. Each job after the first has one more stage of one task.

**Still open.** The records are lost if `cleanup` deletes the undone job before the next plan, and are not used after an MDS has run.
`verify_claims.cc` and `backtrace_times.cc` also read the last writer, and do not use the records. The latter [gives a wrong tree](bug-hard-link-after-undo.md).

**Test.** `test_mtime_after_undo.py`. It includes a tool's write after `undo`, to which the stored writer must not apply, and `cleanup`
as an expected failure.
