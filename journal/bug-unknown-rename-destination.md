# A file that moved into a directory whose `mkdir` was lost goes to `lost+found/parent-not-directory`, although its parent was a directory

**Found by** a tester, a model.

**Cause.** It came with the placement of files from a peer's rollback record: the destination has no record, so its row
accepts no entries. 0.2.0 also put the file into lost+found, as `unlinked`, so the rule stays.

**Fix.** A committed peer rename marks its destination as a parent, as every other record does. It is then rebuilt as an unknown
parent.

**Hard links.** A renamed hard link did not require its parent, so it was removed with `link-removed`. It now does, as a primary dentry.

**Cost.** One record for each such rename. If a stale `nlink` counts a link that was removed with its directory, that directory can appear in
lost+found.

**Test.** `test_peer_rename_into_lost_journal.py`.
