# A flipped bit in the snap table's last id duplicated a snapshot that only the journal had

**Found by** a tester, a model.

**Cause.** An event of the snap table does not hold the id that it takes. The replay counted on from the stored `last_snap`, so the
table got the snapshot under another id than the realm had, and both were kept.

**Fix.** `last_snap` numbers new snapshots only if a committed or pending transaction of the table has that id. Otherwise they are
unnumbered, as after a missing event, and the realm's id counts. A table whose latest transaction was rolled back is not confirmed
either, so it stays complete until an event needs a new id.

That exposed a second bug. An unnumbered snapshot was matched with the realm's by its time, but the table has the time of the MDS
and the realm that of the client. It now also matches a snapshot of its name whose id is above the table's.

**Cost.** After a rolled-back snapshot request, a later one in the same journal makes the table count as incomplete.

**Tests.** `test_damaged_system_values.py`, `test_journaled_snapshot_without_table.py`, and `SnapTableReplayTest`.
