# `report` and `explain` showed findings that never took effect

**Found by** a tester, a model. Job 1 had `--infer-owners`, published another subtree, and its mount wrote. After `recover
--restart` without the option, a file belonged to root, but `explain` said that it belongs to uid 1001, and `report` counted
`owner-inferred`. If a lost dentry or data object was restored before the restart, both commands still gave the intact file
`attributes-lost` or `data-missing`.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) keeps every finding whose inode exists, and does not
check whether the replaced job committed its directory.

**Fix.** A finding is inherited only if a [write intent](bug-uncommitted-move-target.md) of its job covers its directory or former directory,
or that job's mount has modified it. A later `attributes-lost` also replaces `owner-inferred`.

**Rejected.** Requiring a commit would hide real losses: a killed publisher has written directories without committing them, and the successor
finds those intact.

**Limits.** Findings for journals, tables and whole snapshots are always inherited, as are all findings of a job without intents that has
published.

**Still open.** A finding in a subtree whose publication was interrupted is inherited even if its directory was not written. A publisher that is
killed just before a write leaves the same intents and commits as one that is killed just after it, and a dentry that the operator then restores
replaces either result. `test_restored_dentry_is_not_reported_as_lost_after_a_killed_publisher` is expected to fail. A check of each kind of finding
against the stored inode could decide it, and was not built.

**Also.** `report` dropped or misplaced `link-removed`, whose path no longer leads to its inode. It did not add inherited missing entries and
possible symlinks to a project, and counted a moved inode's other findings for its former project. A tester, a model, had noted these.

**Tests.** `test_unpublished_findings.py`, and `test_project_rows_equal_those_of_a_kept_repair`.
