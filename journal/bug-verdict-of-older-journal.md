# An older journal got "No damage" after a future mtime, and never got a redo list

**Found by** two testers, both models, with `test_older_journal_with_future_mtime.py` and `test_site_false_verdicts.py`. Both are remainders of [an earlier fix](bug-no-damage-for-older-journal.md).

## "No damage"

**How it showed.** One `utime` to a future date, anywhere, and an older copy of the journal: "No damage", although a synced file was lost.

**Cause.** Later work was recognized by a later rctime of a subtree root. A future mtime fixes the rctime of every ancestor.

**Fix.** If the journaled rctime is later than every journal's last event, the version decides. It must be higher by two or more: the MDS adds one without an event,
before a split and when it drops the dentries of removed snapshots. The clocks only select which comparison applies.

**Rejected.** The tester's proposal to compare the recursive counts misses a `chmod` or a rename. Using the version everywhere would make any further change without an event a false "Damaged" on every filesystem.

## No redo list

**Cause.** A replaced job's writes also make dirfrags newer than the journal, so the planner did not take the journal for incomplete.

**Fix.** The OSD records the last writer, and a job or a mount writes as a client. If a daemon wrote a later dirfrag, the rank's subtrees get `subtree-uncertain`, from the journal's last event on.
A deep scrub of a replaced job's dirfrag counts as a daemon, which errs toward a doubt. The tree is planned as before: the sign is known only after the inodes are resolved.

**A remainder,** found by a tester, a model, with `test_older_journal_after_undo.py`. An undone job is the last writer, so its successor had no redo list. A job now stores that writer with
[those of the data objects](last-writer.md), and the successor uses it while the dirfrag has the same mtime.

**A regression,** found by a tester, a model, with `test_redo_after_own_journal_reset.py`. A journal that a job has emptied starts with fnodes of version 0, so every dirfrag was later, and a successor listed all work to redo. Those give no redo list.

## Undecidable

1. The MDS crashed at time T.
2. It worked on, stored no dirfrag that the journal mentions, and the journal of time T was put back.

No journaled dirfrag differs between them. A later mtime in any other dirfrag is also that of a client whose clock is ahead.

**Cost.** No read unless a dirfrag is later than its journal; then one for each such dirfrag, in batches.

**Tests.** `test_older_journal_with_future_mtime.py`, whose second test has a future mtime and a removed snapshot without damage, and `test_older_copy_of_the_journal_has_work_to_redo`. Both were expected failures.
