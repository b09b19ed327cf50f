# A lost dirfrag counted as complete, and a snapshot silently lost its files (SNAP-2)

**Found.** By a tester, a model. Rank 0 created a directory and exported it. Rank 1 filled it, stored it and trimmed its
journal. After the loss of the dirfrag, a deleted file was absent from its snapshot, with no finding.

**Cause.** The idle rank 0 still had the `mkdir`, whose lump is marked complete. That was taken as proof that the journals
had every later entry, and so that the dirfrag had never been stored.

**Fix.** The scan follows the directories' parents through each journal, and an export ends the completeness of its
subtree there. While the importer's journal has the import, it has its own complete lump.

**Rejected.** Ending the completeness of all directories at any export. An undamaged crash would then report lost entries
for the new directories that stayed on the rank.

**Cost.** The scan of a journal keeps the parent of each directory in it, in two maps.

**Tests.** `UnstoredDirectoriesTest`, and `test_snapshots_exported_mkdir.py`, which also has the undamaged export.
