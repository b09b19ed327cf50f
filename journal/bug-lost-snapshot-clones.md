# No path reaches the clones of a snapshot that only a lost journal had

**Found by** a tester, a model, with `test_known_lost_snapshot_data.py`. It is still open, with an expected failure in `test_lost_snapshot_clones.py`.

**How it shows.** A snapshot is taken, a file is overwritten, and the journal is lost. The old data stays in a clone, `snapshot-lost` has the id, and only librados reads it.

**Cause.** The clones have the snapshot's id, but its name and directory were only in the journal.

**Attempt.** Eight lines in `resolve_inodes` restored each such id as a snapshot of the root, `lost-ID`. The test passed, and `/.snap/lost-2/project/file` had the old data. But `/other`, which no snapshot ever had,
was in it too, and listed it as `_lost-2_1`. That is a snapshot of the whole filesystem that nobody took: it keeps every tenant's deleted data, and a root-only mode on its top does not close those inherited entries.
It was not adopted.

**Not built.** A root-only directory in lost+found with that id, and one snapshot dentry for each cloned file, would guess nothing. The scan keeps only the set of cloned ids, so this needs a record for each clone in every
recovery, a stage that reads the sizes, and a realm for a new directory. A file of which only later objects were overwritten would still be missed.
