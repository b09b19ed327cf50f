# An open file loses its mtime if its journal is restored after `undo` (open)

**Found by** a tester, a model, who tested [a fix](bug-mtime-after-undo.md). The bug is older than that fix.

**How it showed.** A job publishes a repair without the journal. The operator runs `undo`, restores the journal from a copy, and recovers
again. A new file that was open at the crash lacks the mtime of its last overwrite. Without the first job, it has that mtime.

**Cause.** `ObjectWriters::store_writers` (`src/planner/object_writers.cc`) stores a writer only if the job's own evidence needs it. Only
the journal shows that the file was open, but the first job has written object 0 all the same.

**Not fixed.** A job could store the last writer of each first object that it changes.

**Test.** `test_journal_restored_after_undo.py`. Each case but `control` is expected to fail.
