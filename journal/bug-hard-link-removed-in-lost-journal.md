# A removed hard link returned, although the file's complete journal refuted it

**Found by** a tester, a model, with `test_core_removed_hard_link.py`.

**How it showed.** A private file of rank 0 had a public link on rank 1. The link was removed, the file was overwritten, and rank 1 lost its journal. Another user read the new data
through the link, whose path had no finding.

**Cause.** `nlink` was always corrected to the number of surviving names, though the file's authority journals each change of it.

**Fix.** If a [complete journal covers the file](journal-authority.md), `nlink` is exact. Surplus names are among the links that no complete journal covers. If all of those are surplus they are removed,
with `link-removed`. Otherwise they stay, with `location-uncertain`, and the file loses its group and other bits if further users can reach one.
The first version always cleared those, which closed public files: a tester, a model, showed that with `test_public_file_with_removed_link.py`.

**Cost.** A link whose creation the file's rank had prepared but not committed is removed too. Snapshots keep a removed link, [restricted](bug-removed-link-in-snapshot.md).

**Tests.** `test_hard_link_removed_in_lost_journal.py`, and the last three cases of `JournalAuthorityTest`.
