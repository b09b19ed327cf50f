# `possibly-deleted` put a private file back into a public directory

**Found by** a tester, a model, with `test_core_possibly_deleted_access.py`.

**How it showed.** A file moved from a public directory to a private one and was appended to. The source's dirfrag was stored without it, and the rename's event was lost, but an earlier copy
survived. The plan linked it at the public name with mode 0644 and the new data.

**Cause.** The restriction of doubtful moves compared two known directories. Here the true one is unknown, so no rule applied.

**Fix.** An inode that keeps a name which it has provably left loses its group and other bits. The source of its dentry changes, so snapshots that read the head's attributes are restricted too.

**A mistake on the way.** The first version also restricted a file whose stored dentry at that name was a hard link to it, as after a lost reintegration. The test for absence counted only
primary dentries, which had cost a false finding before and now cost the mode. `test_primary_dentry_in_an_unwritten_stray_directory_is_not_purged` showed it. Any stored link now counts.

**Rejected.** lost+found: nearly all such files were only renamed, and their owners would not find them.

**Cost.** One `chmod` for each, from the mode in the finding. At first, a directory also [stayed closed in earlier snapshots](bug-possibly-deleted-in-snapshot.md).

**Test.** `test_possibly_deleted_access.py`.
