# A flipped bit dropped a journaled symlink if the importer's journal was lost

**Found by** a tester, a model, with `test_known_fnode_version.py`.

**How it showed.** Rank 0 journaled a symlink and exported its directory. Rank 1's journal was lost, and a bit of the stored fnode's version flipped. The symlink vanished, with no finding at its path.

**Cause.** [An exported fnode's version is believed](fnode-versions.md), because the importer may have split and merged the dirfrag. Only the importer's journal lifted that.

**Fix.** If another rank's journal is incomplete, the fnode's times decide again, provided that it has an mtime and no entry as new as the journaled changes.

**Rejected.** Ignoring the export after any journal loss. A merge clears the mtime, so ordinary histories would bring removed names back.

**Cost.** Removed names can return if the importer's journal is lost, it has split and merged the dirfrag and removed every newer file, and the clients' clocks differ.

**Tests.** `test_fnode_version_after_export.py`. `test_fnode_version_with_incomplete_journal.py` has the histories in which the version must count.
