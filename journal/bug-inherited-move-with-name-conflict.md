# A successor's commit discards an inherited move that it did not write

**Found by** a tester, a model, as a regression of [the fix for moves that a successor published](bug-move-published-by-successor.md).

**Steps.** Job 1 moves a file, a directory and a symlink from `/source` to `/target`, and publishes only `/source`. The operator removes the
interlock, and a client creates files with those names in `/target`. Job 2 plans the three inodes in lost+found, and publishes only `/target`.
An MDS runs again. After `recover`, all three belong to root with mode 0600 or 0700, and on Ceph 16 the symlink is an empty file.

**Cause.** `is_committed_by_successor` (`src/recovery/inherited_evidence.cc`) discards a move if a successor had it as evidence and committed
its target directory. It does not check that the successor placed the inode there.

`may_be_served` has the same mistake, and would make the inode root's.

**Fix.** Both use the directory in which the successor planned the inode. `find_planned_position` takes it from the planned backtrace.

**Rejected.** Ignoring a successor in whose plan the move lost its name. If that successor has published lost+found, an earlier mode would
return after a `chmod` there and the loss of the dentry.

**Cost.** Up to four more lookups in the plan for each unfinished move and each successor that an MDS has served; not measured. If those records
are unreadable, the move stays evidence.

**Tests.** The `target` case of `test_inodes_survive_a_name_conflict` failed before. `test_earlier_mode_does_not_return_in_lost_found` has the
history of the rejected fix.
