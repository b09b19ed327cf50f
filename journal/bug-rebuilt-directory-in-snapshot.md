# Restoring a rebuilt directory's mode opened it in old snapshots

**Found by** a tester, a model, with `test_tree_rebuilt_directory_in_snapshot.py`.

**How it showed.** A private directory was in a snapshot, and was then cleaned, moved and opened. Its new parent's dirfrag was lost. After `recover` and a `chmod` to its current mode,
another user read its former secret in the snapshot.

**Cause.** The snapshot's remote dentry reads the head inode unless an `old_inode` covers it. The rebuilt inode had none, and the MDS copies an inode only for snapshots from its `first` on.

**Fix.** A rebuilt directory gets a root-only `old_inode` for all of its snapshots before `first`, also in lost+found. It is made after the statistics, so that it has the directory's times.

**Rejected.** Adding it in `plan_versions`, as the tester proposed: that copy would precede the statistics, and have no times.

**Cost.** About 400 bytes in each such dentry. The directory stays root's in those snapshots.

**Test.** `test_rebuilt_directory_in_snapshot.py`.
