# The report omits losses of a replaced job

**Found by** a tester, a model, who compared the reports of a job and of its successor. After the mount had renamed an
ancestor of files with `attributes-lost`, the report after `--restart` listed no lost owner. After a complete repair had become
stale, the report lacked its `snapshot-incomplete`.

**Cause.** `is_in_effect` keeps an earlier finding only if its recorded path still leads to its inode. That fails after a
rename, and for a path through `.snap`.

`explain` read only the latest job, so it called such a file intact even without a rename.

**Fix.** If the recorded path no longer leads to the inode, its path is traced through the backtraces of the repaired tree and
confirmed by a lookup. Findings for snapshots are always kept, and a later finding hides one only if it is for the same snapshot.
`explain` uses the same records as `report`.

**Rejected.** Keeping every finding whose inode exists would report an unpublished move that the successor has decided
differently, so a move must still have its target's parent. `mount::RenamedPaths` needs an open job, and covers only directories.

**Cost.** One backtrace read for each ancestor of an inode that is not at its recorded path. A finding for a snapshot keeps the
recorded path.

**Wrong guess.** That a renamed inode is omitted if it or an ancestor has no backtrace. The successor's plan writes every missing backtrace, and
the path is traced through that plan: see `test_renamed_inodes_without_backtraces_are_reported`.

**Tests.** `test_report_of_replaced_job.py`. It includes a deleted file and a superseded move, which must not be reported.
