# Findings of a replaced job

The published part of a replaced job stays in the tree, and only that job has its findings. The successor scans a tree that those writes have changed. Both can make a report false.
The rule is to claim only what is known.

## Findings that never took effect

**Problem.** Job 1 had `--infer-owners`, published another subtree, and its mount wrote. After `recover --restart` without the option, a file belonged to root, but `explain` said that it belongs to
uid 1001, and `report` counted `owner-inferred`. If a lost dentry or data object was restored before the restart, both commands still gave the intact file `attributes-lost` or `data-missing`.
`for_each_inherited_record` kept every finding whose inode exists.

**Fix.** A finding is inherited only if a [write intent](half-written-moves.md) of its job covers its directory or former directory, or that job's mount has modified it. A later `attributes-lost` also replaces
`owner-inferred`.

**An intent without a commit cannot be decided.** These histories leave the same intents, commits and objects:

1. The publisher was killed just before its write, and the operator restored the lost dentry. The finding never applied.
2. It was killed just after, and the stored dentry is the rebuilt one, or a client has changed that since. The finding applies.

| Option | Result |
|---|---|
| Require a commit | Hides real losses: the successor finds a written directory intact |
| Check each kind of finding against the stored inode | One rule for each code, and a client's `chown` would hide that the xattrs are lost |
| Keep the finding, and say `unconfirmed` in its detail | Chosen. It costs a path lookup for each inherited finding, unless the job had written its whole tree |

A directory that a subtree publication has written and not committed is unconfirmed too, although its findings apply. Findings for journals, tables and whole snapshots are always inherited, as
are all findings of a job without intents that has published.

**Also fixed.** `report` dropped or misplaced `link-removed`, whose path no longer leads to its inode. It did not add inherited missing entries and possible symlinks to a project, and counted a moved inode's
other findings for its former project.

**Tests.** `test_unpublished_findings.py`, and `test_project_rows_equal_those_of_a_kept_repair`.

## A moved entry counted as missing

**Problem.** Only a backtrace records a file's move out of a directory whose dirfrag is lost. Job 1 gives that directory `entries-uncertain`, because `shows_missing_entries` excuses a deficit by the uncounted entries
of other directories. After its writes, the target counts the moved file, and the source keeps its old count. Job 2 then gave it `entries-missing`. A model found this by comparing the findings of two jobs on a generated namespace.

The pools are the same if the target always had that file and the source has lost a symlink, so only the first job's plan has the evidence.

| Option | Result |
|---|---|
| Add the first job's uncounted entries to the second's | Counts those of unpublished targets twice, and so excuses real losses anywhere |
| Keep the first job's `entries-uncertain` for the same directory, up to its count, unless an MDS has run | Chosen. A larger deficit is `entries-missing` |

**Tests.** `test_missing_entries_of_replaced_job.py`.
