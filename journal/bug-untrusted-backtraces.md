# Foreign backtraces moved and replaced intact files (INPUT-2, INPUT-7, INPUT-14a, FIELD-1)

**Found.** By two testers, both models. With no damage, a key for one tenant's data pool could move another tenant's subtree,
replace its files, add entries to its directories and renumber them. The objects of an earlier filesystem in the same pool
renamed a live directory and put 199 files into it. One ancestor version of 2^62 - 1 stopped every plan, and one foreign
object turned a damaged directory into a file.

**Cause.** Every backtrace counted as written by an MDS of this filesystem, and the highest version won.

**Fix.** A backtrace is distrusted for its pool, its age or an impossible version.

- An inode with surviving metadata has backtraces only in the first data pool, its own pool, and a pool that those name.
- With complete journals, descendants move a directory only from the first data pool or the metadata pool, and only if their object is not older than the directory.
- With complete journals, a backtrace adds an entry to an intact directory only from the first data pool or the pool that the directory's files use, under the same test of age. Otherwise the inode goes to lost+found as `backtrace-untrusted`.
- A version more than 2^48 above the MDS's own records is ignored.
- Against evidence of a directory, only an object in the first data pool's default RADOS namespace makes it a file.
- A newer encoding in another data pool than the first is corrupt, and no longer stops the job.

**What else was tried.** Two suggested fixes were rejected by reasoning: letting an intact dentry always win, and bounding a
claim by its parent's fnode version. A rolled-back dirfrag looks intact and has an old version, so both would lose its newer
entries. The first version ignored an older-looking backtrace even where it named the dentry's own location. The simulation
of command sequences then found a dentry whose version stayed behind its backtrace's.

**Cost.** A new stage, `verify-claims`, runs if the journals are complete and a backtrace restores a name. It reads one
object for each pool and each such name in an intact directory. After a rollback of the metadata pool, a file that was
renamed out of its pool's directories goes to lost+found, and a directory's rename that only renamed files in another pool
record is reported and not applied. The first data pool's default RADOS namespace stays trusted, and after the loss of a
journal so does any backtrace of a file in its own pool.

**Tests.** `UntrustedBacktraceTest`, which has a rollback beside each forgery, `test_forged_backtraces.py`,
`test_reused_pool.py`, `test_namespace_objects.py` and `test_extreme_values.py`.

**Regressions.** A tester, a model, rolled the metadata pool back past the move of a file in a second data pool. The intact
destination directory went to lost+found, because that file's backtrace had the newest claim to the directory's own name. The
move itself was rejected too. A claim to a name that the MDS's own records have is no longer tested, and a backtrace counts
from any pool if the OSD names a daemon as its object's last writer, which a client cannot forge.
`test_secondary_pool_claims.py` and `NewerClaimToItsOwnNameDoesNotEvictADirectory` show both. The cost above remains only for
a file that was truncated, or written after its rename.

The same tester's random histories then lost the dirfrag of a directory whose dentry was only in a journal. That directory
had counted as intact: see `AnyPoolAddsAnEntryToALostDirfragWhoseDentryOnlyAJournalHas`.

**A rename in the second of the creation.** One run in about 30 of a snapshot test sent a file to lost+found as `unlinked`. The file was created on one
rank and renamed to another, whose dirfrag was then lost. The source's rank journals only the removal, so the backtrace was the only record of the new
name. If the MDS wrote it in the second of the file's last journaled change, it counted as that of an earlier file with the same number. The peer update names
the destination, so a backtrace with that name is now trusted. `test_peer_rename_of_new_file.py` sets the object's mtime, and so does not depend on timing.
