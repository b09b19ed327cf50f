# Without damage, deleted files returned (G8, G6)

**Found.** By the random feature workload, in a review by a model.

**Cause.** An export passes a dirty null dentry on, so the dentry of a purged directory can stay stored. Its missing dirfrag
counted as damage, and one such directory made every leaked file return. Also, a newer dirfrag overruled a claim of only a
journal, or of only a backtrace, but not both together, so a deleted file came back as `moved`.

**Fix.** Names that depend on whether any directory has lost entries wait for a second stage, when the deleted directories
are known. Each winning claim says whether its dirfrag's version dates it (`AbsenceProof`). An inode that has no objects and
whose last name a complete journal has removed is deleted, and does not go to lost+found.

**Rejected.** Ignoring every directory whose dentry has a null dentry: a renamed one has that too, and its dirfrag may
really be lost. Revoking the name later: weaker claims and the cycle check would have seen the wrong result.

**Cost.** One more stage, if the journals are complete and such a name exists.

**Tests.** `DeletedDirectoryTest`, `RemovedFileTest`, and `test_removed_names.py`.
