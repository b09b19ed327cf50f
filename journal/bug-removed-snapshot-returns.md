# A removed snapshot returned and hid its successor (SNAP-11)

**Found.** By a tester, a model. `nightly` was removed and taken again in a journal that was then lost, and the monitors
had trimmed the OSD maps. `.snap` listed it twice, and both read zeros.

**Cause.** Only a journaled event, `need_to_purge` or an OSD map counted as a removal. That a complete table lacks the id did not.

**Fix.** It now does. But a table that was reset lacks live snapshots too, so the rest must agree: a journal is damaged, the
table has a later removal than the realm, the pool has had a removal with a higher id that no map shows any more, and the
id has no clone of an object 0 and no pending transaction.

**Cost.** A snapshot from before a reset of the table is dropped, as `snapshot-removed`, if it meets all of that by chance.

**Tests.** `test_snapshots_removed_in_table.py`, `SnapshotRealmTest.RemovalThatOnly*` and `UnlistedSnapshotStays*`.
