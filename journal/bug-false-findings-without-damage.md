# An undamaged crash was reported with missing dirfrags and links to review (K1)

**Found.** By a model, on a site of 130,000 files (586 `fragment-missing`) and in the feature workload (`link-removed` in
75% of undamaged crashes).

**Cause.** A new directory that only the journal has, and a hard link that the journal unlinks, got the findings of the
damage that they resemble.

**Fix.** They are `journal-update` and `dentry-removed`. The repairs are the same.

**Remainder.** An entry that the crash tore was still `journal-damaged`, and is now [`journal-torn`](log-salvage.md). Deleted files
that were not purged yet still go to lost+found, as every object must.

**Cost.** Scripts that look for those codes see fewer records.

**Tests.** `JournaledUnlinkOfAHardLinkNeedsNoReview` and `DirfragIsMissingOnlyIfItWasStored`.
