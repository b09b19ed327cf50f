# A reverted journal counted as complete after `undo`

**Found by** a tester, a model, with `test_known_unreported_journal_loss.py`.

**How it showed.** `mark_unfound_lost revert` dropped a `chmod 600`. The first job reported `journal-damaged`. After its `undo`, the second said "No damage".

**Cause.** Only the versions of the journal's last object show a revert, and `undo` rewrites that object.

**Fix.** A job stores the end of such a journal. Its successor takes a journal with the same end for reverted, unless an MDS has run since.

**Limit.** [`cleanup` keeps that record](bug-cleanup-lost-last-writers.md), but a job in another state pool lacks it. An xattr on the restored object would serve that too, but `undo` promises the prior bytes and xattrs of each object.

**Cost.** One record for such a journal.

**Test.** `test_reverted_journal_is_reported_after_undo`.
