# A live hard link was dropped because a removed one was counted

**Found by** the feature workload, seed 460103 with trimming, which a developer, a model, ran.

**How it showed.** A hard link was renamed, and the dirfrag with its new name was lost. A journal had that name from an import. The recovered file lacked it, with `link-count`.

**Cause.** Such a link is restored only if `nlink` has room for it. The count included the stored former name, although another journal had its removal.

**Fix.** Names that a journal has removed at a later version are not counted.

**Cost.** A lookup of each link's directory, only for a file with an imported link and more names than `nlink`.

**Test.** `ImportedLinkTest.IsRestoredIfAJournalHasRemovedTheOtherStoredName`. `StaysRenamedIfTheNewNameIsStored` is the nearest history.
