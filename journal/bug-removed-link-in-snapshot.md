# The snapshot copy of a removed hard link showed later private data

**Found by** a tester, a model, with `test_known_removed_link_in_snapshot.py`.

**How it showed.** A private file's only public name was removed in a damaged event. An overwrite and a snapshot followed. Another user read the new data in that snapshot.

**Cause.** Only the copies of a former primary dentry were restricted.

**Fix.** That exception is deleted: the copy of any removed name is restricted if more users can reach it than the file.

**A regression,** found by a tester, a model, in 2 of 8 feature seeds: the links of a file that counts as purged were restricted too. They are exempt, since it has no later data. No reduced test has that history.

**Cost.** The file's other names lose their group and other bits in those snapshots too, since all read one `old_inode`.

**Test.** `test_removed_link_in_snapshot.py`.
