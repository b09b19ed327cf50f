# A snapshot id was reused after a journal reset (H5)

**Found.** By a model, in a black-box case: a snapshot, an overwrite at 5 MiB, a crash, `cephfs-journal-tool journal
reset`, `recover`, and a new snapshot. The new snapshot read the old data.

**Cause.** The reset discarded the snap table's events, but the table counted as complete since the new journal had no
gap. Only object 1 had a clone, so the scan did not find the id either.

**Fix.** The rules for snapshots use the same list of incomplete journals as all other rules. It includes a reset one.

**Cost.** Snapshot ids jump by 2^20 after such a reset.

**Tests.** `SnapshotFindingTest.ResetJournalMakesTheTableSkipIds`, `test_id_of_a_snapshot_in_a_reset_journal_is_not_reused`.
