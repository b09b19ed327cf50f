# A rollback gives a new hard link's name to a lost file (open)

**Found by** a tester, a model, who tested [a fix](last-writer.md#an-open-file-loses-its-mtime-after-a-rollback) by adding `undo` to existing tests. The bug is older than that
fix.

**How it showed.** An MDS serves a directory after the loss of its dirfrag, and a client creates a hard link with a lost file's name. The
first job keeps the link. After `undo` or `--restart`, the next job removes it, and the name has the lost file's content.

**Cause.** `AgeReader::get_commit_time` (`src/planner/backtrace_times.cc`) dates a dirfrag only if an MDS is its last writer. After the
rollback, that writer is nsrebuild. `object_writers` has no record for a dirfrag.

**Not fixed.** A job could store the writers that `AgeReader` has read, as it does in `object_writers`.

**Test.** `test_hard_link_after_undo.py`. Each case but `control` is expected to fail.
