# An undamaged crash was reported with missing dirfrags and links to review (K1)

**Found.** By a model, on a site of 130,000 files (586 `fragment-missing`) and in the feature workload (`link-removed` in
75% of undamaged crashes).

**Cause.** A new directory that only the journal has, and a hard link that the journal unlinks, got the findings of the
damage that they resemble.

**Fix.** They are `journal-update` and `dentry-removed`. The repairs are the same.

**Remainder.** An entry that the crash tore was still `journal-damaged`, and is now [`journal-torn`](log-salvage.md). Deleted files
that were not purged yet still go to lost+found, as every object must.

**The first fix tested the wrong property**, that the name's winner has a journal claim, and only for stored links. A link that only a journal held still got
`link-removed` when a journaled rename replaced it, and the oracle accepted any such finding for a link that was gone. Conversely, a rename that is inferred from a
peer's record has a journal claim too, so a stored link that lost to one got `dentry-removed`, although it may be the newer entry. Both now ask whether a journal
has a later dentry at that name. The oracle accepts the doubt only for the newest dentry at its name.

A random crash then showed one more: the link of a file whose last name a journal has removed too. Such a link competes for no name, so it had no decision at all.
A journaled stray with `nlink` 0 now counts as the record of its removal.

**Cost.** Scripts that look for those codes see fewer records.

**Tests.** `recorded_change_test.cc`, `HardLinkThatLosesToARenameNeedsReview` and `test_replaced_hard_link.py`.
