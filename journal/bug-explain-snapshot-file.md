# `explain` omits the lost data of a file that only a snapshot contains

**Found by** a tester, a model. The audit log had `data-uncertain` at `/project/.snap/*/partial`. `explain` of the file's path in the snapshot
omitted it. For the audit log's own path, it said that "neither of these paths has a finding".

**Cause.** `find_snapshot_inodes` (`src/cli/explain.cc`) matches the snapshot's path and the head path, but not the form with `.snap/*/` that
`report_losses` (`src/merge/snapshot_views.cc`) records.

**Fix.** It matches that form too.

**Test.** `test_explain_snapshot_file.py`.
