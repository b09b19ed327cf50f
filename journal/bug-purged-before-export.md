# Without damage, a file or directory that was purged around an export returns empty in lost+found, and a file gets a false `data-missing`

**Found by** a tester, a model.

**Cause.** By reading, the stale stored dentry is the only evidence once the purging rank has trimmed its journal. A replaced
dentry does not count as a deletion, and a purged directory still counts as existing. 0.2.0 has it too.

**Fix.** With complete journals, a later journaled dentry at the name proves the deletion of an inode without objects, as a null
dentry does. Such a directory exists only if a descendant requires it.

**Cost.** One appended field in a verdict.

**Tests.** `PurgedInodeTest`, and `test_purged_before_export.py`.
