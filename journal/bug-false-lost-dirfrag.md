# Intact dirfrags and journals were reported as lost

The first was found by a tester, and the others by a developer with the feature workload. Both are models. No tree was wrong.

| How it showed | Cause | Fix |
|---|---|---|
| An exact snapshot was `snapshot-incomplete` after the loss of an idle rank's journal (`test_core_false_incomplete_snapshot.py`) | Any lost journal made each unstored directory count as lost | A complete journal that has the whole directory, and has not exported it, has all of its entries. The copy of a failed import does not count |
| An undamaged crash was "Damaged", with `snapshot-incomplete` (seed 460100, trimming) | The MDS had stored [an fnode that counts a journaled entry](bug-fnode-ahead-of-entries.md), which looks like a lost key | With complete journals, the planner lists that dirfrag, and applies the journaled changes between its newest entry and its fnode. It is intact if the result has the fnode's count |
| An undamaged crash was "repairable" (seed 460101, trimming) | By reading, since no image was kept: an unfinished split had left a hard link in two dirfrags, and its rewrite counted as an unjournaled change | Rewriting a link that is stored twice changes no name |
| `journal-damaged` for a rank that crashed while stopping (seed 461037, wide) | Its journal was empty, and its expired updates were in the importer's journal. They counted as discarded | Updates before a subtree map without a public subtree are not the rank's to store. After a reset they still count |

**Two regressions,** found by a tester, a model, with `test_lost_key_beside_stale_journal.py`. The first version let any journaled name stand for a counted key. A later `chmod`, or a deleted name in an exporter's
journal, then hid lost keys. Now a dirfrag without keys stays lost too. An entry that was changed again soon after has only its later version in the evidence, so such a crash can still be called "Damaged".

**Rejected.** Counting the journaled names with the dirfrag's name filter needs no read, but a dirfrag of more than 512 entries has none, and busy directories are large. Trusting each fnode within a journaled range of versions would hide a lost key.

**Cost.** One more field for each unstored directory. One listing for each journaled dirfrag that has fewer keys than its fnode counts.

**Tests.** `test_false_incomplete_snapshot.py`, which was an expected failure. `JournalAuthorityTest.UnstoredDirectory*`, `FailedImportLeavesTheDirectoryWithTheExporter`, and in `ReplayFindingTest` the cases `FnodeThat*`, `HardLinkInBoth*` and `EmptyJournal*`.
