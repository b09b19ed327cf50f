# Without damage, the purged files of a removed directory return, and count as lost data (open)

**Found by** a tester, a model, in three undamaged crashes of a random workload. After `rm -r`, the files were purged, and the
directory was still a stray or in the purge queue. Its files returned as zeros in `lost+found/deleted`, with `data-missing`.

**Cause.** The MDS does not store the dirfrag of a removed directory again, so it keeps the dentries of its last write. Once the
journal is trimmed, such a dentry is the only evidence of its inode. `check_absence` lets it stand if the journals are complete,
although a directory can only be removed when it is empty.

**Not fixed, and not yet tried.**

**Test.** `test_purged_entry_of_removed_directory.py`, expected to fail.
