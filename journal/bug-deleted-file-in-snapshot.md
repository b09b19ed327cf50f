# A restricted key lost a deleted file in its snapshot, without damage

**Found by** a tester, a model, with `test_tree_deleted_file_in_snapshot.py`.

**How it showed.** A file with a realm was unlinked after a snapshot, and the MDS crashed. The inode went to `lost+found/deleted`, so a key with a path got EACCES in the snapshot.

**Cause.** A stray was kept only if it had `old_inodes`, which the event of an unlink lacks.

**Fix.** A stray is also kept if a remote snapshot dentry refers to it for a snapshot of its realm. The existing rule then adds the `old_inode`.

**Cost.** None. The MDS purges it when the snapshot is removed.

**Test.** `test_deleted_file_in_snapshot.py`.
