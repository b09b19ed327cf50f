# `publish --subtree` published nothing after the mount had renamed an ancestor

**Found by** a tester, a model. The command accepted the new path, and said that the plan changes no directory there. `status`
listed a path that no longer existed.

**Cause.** Directories are selected by their paths in the plan.

**Fix.** The path is resolved to inodes as the mount resolves it, and these give the path in the plan. `status` converts the other way.

**Cost.** Only after the mount has renamed a directory: a pass over the planned directories, and `status` reads the metadata pool.

**Test.** `test_subtree_renamed_by_mount.py`, which also gives the former name to a new directory.
