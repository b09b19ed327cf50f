# `explain` calls a file intact after a later rename (open)

**Found by** a tester, a model, as a lead. `test_explain_after_later_rename.py` shows it, as an expected failure.

**How it shows.** A lost journal makes `/project` uncertain. After the reopening, a user renames it. `explain` then says of a file below it that it is intact.

**Cause.** The command finds the inode in the live tree, and matches the uncertain subtrees by their paths at the repair.

**No fix has been tried.** Matching the live ancestors' inodes with those of the subtrees would cover this case, but not a file that has left its subtree.
For that, "intact" would also need that no inode on the path has a ctime after the reopening.
