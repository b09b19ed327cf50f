# The mount overwrote a snapshot (MOUNT-7, SNAP-1, REC-5)

**Found.** By three testers, all models. A write below a directory that a journal had moved out of a snapshot's directory
changed the snapshot: by the old path, through an earlier working directory, or after a move there and back.

**Cause.** The fence read snap realms from the cached old path, and snapshots from the planned ancestors. The realm with
the past snapshots was in neither.

**Fix.** Every write first finds its inode in the repaired tree, and the fence walks only that chain: see
[bug-mount-two-views.md](bug-mount-two-views.md). The rule that switched between two chains is deleted. An inode that the
repaired tree lacks is read-only.

**Cost.** None.

**Tests.** `test_mount_moved_snapshot.py`, `test_snapshots_mount_stale_ancestor.py`, `test_mount_two_names.py`.
