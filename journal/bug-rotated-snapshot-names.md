# Rotated snapshots got their old names, and the newest was unreachable (SNAP-4)

**Found.** By a tester, a model. After `mv daily.0 daily.1`, a new `daily.0` and the loss of rank 1's journal, `.snap`
listed `daily.0` twice, and both read the older snapshot.

**Cause.** The realm and the snap table were compared by id only, and the stale realm's names replaced the table's.

**Fix.** After a journal loss, a complete table's name wins, unless a rename is still pending there. If two snapshots of
a directory still have one name, the older one gets its id as a suffix, and is `snapshot-uncertain`.

**Cost.** None. A rename raises no sequence, so with an incomplete table nothing orders the two names, and the realm's stays.

**Tests.** `test_snapshots_renamed.py`, and `SnapshotRealmTest` with a complete, a pending and an incomplete table.
