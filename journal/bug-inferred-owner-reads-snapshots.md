# An inferred owner could read another user's files in snapshots (SNAP-5, INPUT-4)

**Found.** By two testers, both models. Alice's private directory was snapshotted and then handed to Bob. After the loss of
its dentry, `--infer-owners` let Bob read her file in the snapshot.

**Cause.** The inference reads only the head, but the inode had no `old_inode`, so the new owner applied to every snapshot.

**Fix.** A file or directory gets a root-only `old_inode` for the existing snapshots before it gets an inferred owner.

**Rejected.** Counting the owners of snapshot dentries too, as one tester suggested. Those may be lost with the same
dirfrag, and a directory's former owner need not own any of its entries.

**Cost.** The rightful owner needs root's help to read those entries in snapshots.

**Tests.** `test_snapshots_inferred_owner.py`, `test_inferred_owner_cannot_read_another_users_snapshot_file`.
