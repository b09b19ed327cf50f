# Three exceptions let a shared inode number expose a private file

**Found by** a tester, a model, with `test_known_shared_number.py`. They had been listed as limits.

| How it showed | Cause | Fix |
|---|---|---|
| Root's 0644 dentry had the number of a private file whose dirfrag was lost. Anyone read the data, with complete journals | Root's files were exempt, because root reads everything. Their other readers do not | Where the directory's counts show a lost file, root's is restricted too. |
| After a journal loss, the same had no finding | The same exemption | Only the directory's owner is exempt, unless that is root |
| Two dentries with equal btimes and different owners counted as one file | Only btimes told two files apart | With complete journals and no record of a rename, such a file becomes root's, with `inode-reused` |

**Cost.** A lost hard link can close a moved file of root's. A dirfrag that was rolled back to before a rename and a `chown` makes the file root's.

**The lost directory's own owner** was exempt at first, although others may read their file. Clearing its group and other bits always was undone: the counts of a half-published directory
then closed two files in `LaterJobsMoveSupersedesThatOfAnEarlierJob`. Now the file keeps its owner, and loses those bits only if users who cannot enter the lost directory can reach it.

**Undecidable.** After a journal loss, a shared number still looks like a rename, and the file keeps its access.

**Test.** `test_shared_number_of_private_file.py`.
