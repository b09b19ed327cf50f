# A live file went to `lost+found/deleted` when an idle rank lost its journal

**Found by** a tester, a model, with `test_tree_live_file_called_deleted.py`.

**How it showed.** After a snapshot, a linked file was truncated and extended, or the tail of a striped one was punched out. Everything was flushed, and another rank's journal was
lost. The file lost all of its names.

**Cause.** Its objects look like those of an emptied stray, and any incomplete journal was taken to be able to hide the unlink.

**Fix.** The unlink of a primary dentry is journaled by that dentry's authority. If a [complete journal covers the file](journal-authority.md), its objects show only holes or losses.
The check of the plan gets the same fact for each file, in place of the global flag.

**Cost.** A walk of directory rows for each file that looks purged. If the file's own journal is lost, the case stays undecidable.

**Tests.** `test_live_file_called_deleted.py`. `FileWithoutObjectsIsPurgedOnlyIfItsOwnJournalIsLost` and `DirectoryRenamedOutOfALostSubtreeIsNotCovered` have the histories in which
the file is still purged.
