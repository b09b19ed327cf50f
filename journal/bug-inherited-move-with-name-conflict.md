# A successor's commit discards an inherited move that it did not write

**Found by** a tester, a model, as a regression of [the fix for moves that a successor published](bug-move-published-by-successor.md).

**Steps.** Job 1 moves a file, a directory and a symlink from `/source` to `/target`, and publishes only `/source`. The operator removes the
interlock, and a client creates files with those names in `/target`. Job 2 plans the three inodes in lost+found, and publishes only `/target`.
An MDS runs again. After `recover`, all three belong to root with mode 0600 or 0700, and on Ceph 16 the symlink is an empty file.

**Cause.** `is_committed_by_successor` (`src/recovery/inherited_evidence.cc`) discards a move if a successor had it as evidence and committed
its target directory. It does not check that the successor placed the inode there.

**Fix.** None yet. The check must also require that the move's target won in the successor's plan.

**Test.** `test_inherited_move_with_name_conflict.py`.
