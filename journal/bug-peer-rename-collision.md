# A deleted directory kept the name that a peer's rename had taken (TREE-5)

**Found.** By a tester, a model: `rm -r current; mv staging current`, and the loss of the leader's journal.

**Cause.** The rename got a version from its source dirfrag's counter, which was compared with the destination's.

**Fix.** Times order the two: the rename beats every other claim to the name unless the destination's dirfrag was stored
with a later mtime, and then loses to every one.

**Cost.** Those times are from clients' clocks. If they are wrong, the other inode goes to lost+found.

**Tests.** `RenameReplacesADentryThatWasStoredBeforeIt`, `RenameLosesToADentryThatWasStoredAfterIt`, and
`test_peer_rename_collision.py`.
