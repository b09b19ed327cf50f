# A file that moved into a directory whose `mkdir` was lost goes to `lost+found/parent-not-directory`, although its parent was a directory (open)

**Found by** a tester, a model.

**Cause.** It came with the placement of files from a peer's rollback record: the destination has no record, so its row
accepts no entries. 0.2.0 also put the file into lost+found, as `unlinked`, so the rule stays.

**Not fixed, and not yet tried.**

**Test.** `test_peer_rename_into_lost_journal.py`, expected to fail.
