# A split, a merge or an export during a backup omitted unchanged files

**Found by** a tester, a model, with `test_access_dirfrag_split.py` and `test_access_exported_subtree.py`. Splits omitted 342 to 499 of 1,520 files, and an
export 12,000 of 12,003, with exit code 0.

**Cause.** The old object of a split vanishes, and the new ones can be in ranges that are already listed. A rank trims an exported subtree's changes
without storing them, and the importer's journal had been listed before the import.

**Fix.** The scan records each dirfrag that it has read to the end. A directory with a gap in its hash space is read again by name: 25 objects can have a hash.
One that stays uncovered may be new or deleted, so it counts as damaged only after another pass over the journals, and if a dirfrag still links it.
With several ranks, the journals are read again if one was trimmed meanwhile.

**What failed.** The first version took a dirfrag that still existed after its last page for whole, and missed 10 files: a split only clears the root frag's object.
Each page now comes with the fnode.

**Cost.** Two records per directory, and two more stages. Busy ranks trim during every pass, so the passes end at three: an entry that is exported and trimmed
during each of them is still missed. The rounds over the directories end at four.

**Tests.** `test_backup_completeness.py`.
