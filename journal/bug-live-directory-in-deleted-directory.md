# A live directory that has left a deleted one is reported as deleted

**Found by** a tester, a model, with random histories and lost dirfrags.

**How it shows.** `mv /scratch/run /results/run`, a flush, and `rmdir /scratch`. The dirfrags of `/results` and of `run` are lost, and the
journal is intact. `run` goes to `lost+found/deleted` with its files, and the summary does not count them as inaccessible. An operator who
empties that directory destroys the only copy.

**Cause.** Only the files' backtraces name `run`, at its former location. `check_absence` and `proves_deletion` take a deleted parent for
proof of deletion if the journals are complete, although a lost dirfrag can hide a rename too. The fix in
`bug-live-file-in-deleted-directory.md` also omits a directory that has no object of its own.

**Fix.** If only its descendants' backtraces put a directory into a deleted one, and a journal or a live directory is incomplete, it goes to
`lost+found/unlinked`, and counts as inaccessible.

**Rejected.** Doing so for every entry of a deleted directory. With complete journals, a move has either an event or has updated the inode's
own backtrace. That was [wrong for a snapshot's inode](bug-live-file-with-snapshot-backtrace.md).

**Cost.** A purged directory whose files were leaked goes there too.

**Tests.** The `both-dirfrags` case of `test_live_directory_in_deleted_directory.py` failed before. `DirectoryKnownFromDescendants*` have both histories.
