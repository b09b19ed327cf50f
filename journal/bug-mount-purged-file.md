# An old view read a purged file as zeros (MOUNT-10)

**Found.** By a tester, a model. Before the plan, a file that had been replaced by a rename read as zeros of its old
length.

**Cause.** An absent object 0 counted as a hole, although it holds the backtrace of every stored file.

**Fix.** Opening an inode that does not come from the repaired tree gives ESTALE if its object 0 is absent, or has seen a
later `truncate_seq`.

**Cost.** One read per such open. The guess that nothing stored tells a hole from a later object that was removed was
[wrong](bug-mount-removed-later-object.md).

**Tests.** `test_mount_purged_file.py`, `RepairedTreeTest.AnOldViewRefusesAFileThatWasTruncatedAfterItsDentryWasStored`.
