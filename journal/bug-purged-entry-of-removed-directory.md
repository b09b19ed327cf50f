# Without damage, the purged files of a removed directory return, and count as lost data

**Found by** a tester, a model, in three undamaged crashes of a random workload. After `rm -r`, the files were purged, and the
directory was still a stray or in the purge queue. Its files returned as zeros in `lost+found/deleted`, with `data-missing`.

**Cause.** The MDS does not store the dirfrag of a removed directory again, so it keeps the dentries of its last write. Once the
journal is trimmed, such a dentry is the only evidence of its inode. `check_absence` lets it stand if the journals are complete,
although a directory can only be removed when it is empty.

**Fix.** With complete journals, a deleted parent proves the purge of an entry that has no object and no hard link. Entries with
objects stay in the directory, as before.

**Cost.** One verdict for each entry of such a directory.

**Tests.** `PurgedEntriesDoNotReturn`, `EntryWithoutObjectsStaysForAChildWithObjects` and `test_purged_entry_of_removed_directory.py`.
