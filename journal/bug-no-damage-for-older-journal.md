# "No damage" for an older copy of a journal

**Found by** a tester, a model, with `test_verdict_of_older_journal.py`. It is a case that [an earlier fix](bug-false-no-damage.md) missed.

**How it showed.** An older copy of the journal was put back, and the later work was in a directory that it does not mention. The verdict was "No damage", and a synced file counted as never journaled.

**Cause.** Only the mtime of the dirfrags that the journal changes was compared.

**Fix.** The rctime counts too, and so do the roots of the rank's subtrees. Each log segment starts with their fnodes, and a change anywhere below raises their rctime.
Both times are copies of fnodes' fields, so no clocks are compared.

**Rejected.** Comparing each dirfrag's mtime with the journal's last stamp, which are of a client's and of a daemon's clock.

**Limit.** Nothing shows later work that no stored ancestor accounts for yet.

**Cost.** The journals' boundaries are read only by a task that finds a newer dirfrag.

**Test.** `test_verdict_of_older_journal.py`.

One mtime in the future hid the later work, until [a later fix](bug-verdict-of-older-journal.md).
