# A discarded mode returned in a snapshot

**Found by** a tester, a model, with `test_known_headerless_snapshot.py`. It had been listed as a limit.

**How it showed.** A private file was opened, snapshotted and closed again, and a journal reset discarded all three. The journal later lost its header, so they applied. Another user read the file in the snapshot.

**Cause.** Only the head was restricted to the access that the stored dentry grants too.

**Fix.** So is each `old_inode` and each snapshot dentry that only such a journal has, with `attributes-uncertain`. The record of a snapshot dentry now has its rank.

**Cost.** Those snapshots stay narrower for good, also if nothing was discarded. One more key is read for each such name.

**Test.** `test_headerless_snapshot.py`.
