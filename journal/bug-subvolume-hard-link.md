# In a subvolume, later use changed a snapshot's hard link

**Found by** a tester, a model, with `test_tree_subvolume_hard_link.py`.

**How it showed.** A hard link was removed after a snapshot, and the file's rank lost its journal. The snapshot was exact after `recover`. A later append or `chmod` changed its link, and an unlink removed it.

**Cause.** In a subvolume, a file with links has no realm. With `nlink` corrected to 1 and no `old_inode`, the MDS copies it into a snapshot dentry of its own name only. The plan omitted `old_inodes` that
equal the head.

**Fix.** A file that is left with one name and no realm gets an `old_inode` for every snapshot in which a link shows it.

**Cost.** One `old_inode` for each such file.

**Test.** `test_subvolume_hard_link.py`.
