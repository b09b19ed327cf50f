# An outdated copy in another rank's journal was taken for current

**Found by** two testers, both models, with `test_tree_outdated_journal_copy.py`, `test_core_exported_journal_copy.py` and `test_core_outdated_hard_link.py`.

An inode or its subtree goes from rank 1 to rank 0, which changes it and trims its journal. The dirfrag is then lost, and rank 1's journal still has the earlier state. No
journal is damaged, so the verdict named no loss.

| How it showed | Fix |
|---|---|
| A `chmod 600` was reverted, with only `repaired` findings. So was a directory's, from the replica in a subtree map | `attributes-uncertain`, unless the copy is from the [dirfrag's authority](journal-authority.md) |
| Purged files and their directory returned, as zeros | An expired purge item deletes an inode that has no object, and that only another rank's journal has. Directories' items now count too |
| A removed hard link returned, and exposed a private file | Such a link is dropped, with `link-removed`, if the names exceed `nlink` |

**Wrong guess.** The first tester proposed to report only a copy that is below a backtrace's version, or a replica. A `chmod` writes no backtrace, and the second tester's copy was
a dirty one of the former authority. Asking for the authority covers both.

**A regression,** found by a tester, a model, with `test_renamed_link_after_export.py`. The first version dropped the link where its name is settled, and there counted names that are cancelled
later, so a renamed link was lost. That stage now only marks it, and the placement compares the surviving names, as [after a journal loss](bug-hard-link-removed-in-lost-journal.md).

**Not restricted.** The outdated mode stays. A file that was [moved into the lost dirfrag](bug-move-into-lost-dirfrag.md) and only appended to leaves the same evidence, and must
keep its mode. So a lost `chmod` is still reverted, but now has a finding at its path.

**Cost.** `attributes-uncertain` appears for each entry of a lost dirfrag whose attributes are from a former location. At first, [a live link could be dropped](bug-link-removed-by-outdated-count.md).

**Tests.** `test_outdated_journal_copy.py`, `test_exported_journal_copy.py` and `test_outdated_hard_link.py`. `CopyOfTheAuthorityIsCurrentInALostDirfrag` has the history without doubt.
