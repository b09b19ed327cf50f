# A damaged fnode version hides a journaled symlink after an export

**Found by** a tester, a model, who read the fix in `bug-fnode-version-with-clock-offset.md`. That fix introduced it.

**How it shows.** Rank 0 journals a symlink, and exports its directory. After a crash, one bit of the stored fnode's version is flipped.
The recovered tree lacks the symlink, with no finding at its path. Both journals are complete, and both have the symlink.

**Cause.** `has_damaged_version` believes every exported fnode. The importing rank's journal still has the import, and so shows that it
has changed nothing since, but only an update event makes a dirfrag count as retained.

**Fix.** A finished import retains its changed dirfrags, as an update does.

**Limit.** By reading, the version is still believed once the importing rank has trimmed that event.

**Test.** `test_fnode_version_after_export.py`, whose `damaged` case failed before.
