# The journal of a rank that `ceph fs reset` had stopped reverted later updates (L15)

**Found.** Listed as a limit by the authors, and reproduced by a tester, a model: `chmod 600` became 666 as `repaired`, and
a deleted file returned.

**Cause.** Every journal counted. But rank 0 had served that rank's subtrees from the stored dirfrags, so later updates had
lower versions than the abandoned ones.

**Fix.** The journal of a rank that is not in is abandoned if that rank had a subtree at its end, and rank 0 has a later
subtree map without bounds, after which it served a client or trimmed its journal. Such a journal is reported as damaged. It
only names and describes inodes that have objects and no other record.

**Rejected.** Ignoring every stopped rank's journal: `fs reset` is often part of the very incident, and the journal then has
the only copy of synced updates. Ignoring it once any MDS has started: an operator who only looks whether the filesystem
works would lose them too.

**Two gaps.** A tester, a model, ended the journal with the export of one of two subtrees, which counted as the export of all. The
scan now follows the subtrees that the rank certainly has. And the proof in rank 0's journal is absent if that is lost too, or if
other ranks have subtrees again. The journal is now also abandoned if the
[stored dirfrags contradict it](bug-leftovers-of-journal-reset.md), with the limit and the cost of that rule.

**Cost.** The journal of a rank that is not in, and rank 0's, are read once more.

**Tests.** `AbandonedJournalTest`, `DivergedJournalTest`, `test_reset_rank.py` and `test_reset_rank_evidence.py`.
