# `report` and `explain` show findings that never took effect (open)

**Found by** a tester, a model. Job 1 had `--infer-owners`, published another subtree, and its mount wrote. After `recover
--restart` without the option, a file belonged to root, but `explain` said that it belongs to uid 1001, and `report` counted
`owner-inferred`. If a lost dentry or data object was restored before the restart, both commands still gave the intact file
`attributes-lost` or `data-missing`.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) keeps every finding whose inode exists, and does not
check whether the replaced job committed its directory.

**Not fixed, and not yet tried.**

**Test.** `test_unpublished_findings.py`, which is expected to fail except for its control.
