# A renamed file was reported as missing from its former directory

**Found by** the feature workload, seed 83167 on Ceph 16. A file moved to another rank, and the source rank's event was lost. The file was
at its new name, but its former directory had `entries-missing`.

**Cause.** An entry that has left a directory unrecorded makes a deficit `entries-uncertain`. A stored entry that the repairs remove is
still counted as found, so each such removal cancelled one departure, lest it count twice. Here the removal was a journaled `rmdir`. Files
and directories have separate counts, so that removal had not lowered the deficit of files.

**Fix.** A removal cancels a departure only if its own type has no surplus over the newest fnode.

**Cost.** Departures have no type. So if a subdirectory has left unrecorded, a later fnode excludes it and a file is lost too, that file
is reported as `entries-uncertain` and not as `entries-missing`.

**Tests.** `DepartedEntryTest.JournaledRemovalOfADirectoryDoesNotCancelADepartedFile`, and `StoredEntryIsCountedOnce` for the converse. The
seed's image failed before the fix, and passes with it.
