# A purged file took the name of a live one (regression of the fix for TREE-11)

**Found.** By a tester, a model, who reviewed that fix: a file moved to another rank and was purged there, and that rank's
journal was lost. It returned as zeros.

**Cause.** The rename was dated only against the destination's stored fnode, whose mtime is 0 if the dirfrag is lost. And a
rename that a later dirfrag refuted still applied if nothing else claimed the name.

**Fix.** A file that has lost the object with its backtrace is not placed. The mtimes of rival backtraces date the rename
too. A refuted rename with no rival is reported as `possibly-deleted`.

**Cost.** One read per pool for each such rival.

**Tests.** `PurgedFileIsNotPlaced`, `RenameLosesToALaterBacktraceIfTheDirfragIsLost`, and
`test_peer_rename_of_purged_file.py`.
