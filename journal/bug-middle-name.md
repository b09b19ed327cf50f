# `audit` and `explain` did not find a file by its middle name

**Found by** a tester, a model, with `test_known_redo_list.py`.

**How it showed.** After `mv first second` and `mv second third` in a journal, `audit --path /second` matched nothing.

**Cause.** A record has one former path, that of the stored dentry. The other names are only in its claims, as a parent's number and a name.

**Fix.** Both commands look up the path's parent, and match the claims. `audit --path` of a directory also matches the claims of its direct entries.

**Rejected.** A path for each claim would cost an ancestor lookup per claim in every recovery. So a middle name is not found through a higher ancestor, or in a directory that no longer exists.

**Cost.** Two path lookups for each command.

**Test.** `test_audit_finds_a_file_by_its_middle_name`, which was an expected failure.
