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

**Still open.** The proof is in rank 0's journal. If that is lost too, or other ranks have subtrees again, the abandoned
journal still applies. The MDS map's `created` time could cover those cases.

**Cost.** The journal of a rank that is not in, and rank 0's, are read once more.

**Tests.** `AbandonedJournalTest`, and `test_reset_rank.py`.
