# `cleanup` deleted what an undone job had seen of last writers

**Found by** testers, both models, with `test_mtime_after_undo.py` and `test_known_unreported_journal_loss.py`. Both were known issues.

**How it showed.** After `undo` and `cleanup`, an overwritten open file kept [its old mtime](last-writer.md), and [a reverted journal](bug-reverted-journal-after-undo.md) got "No damage".

**Cause.** An undo cannot restore an object's version or last writer. The job stores what it has derived from them for its successor, and `cleanup` deleted that.

**Fix.** If no MDS has run since the job, `cleanup` copies those datasets to one object beside the job counter. The next job reads it unless an MDS has failed in between, and the next `cleanup` after an MDS removes it.

**Rejected.** Refusing that `cleanup`, which the manual allows after `undo`.

**Limit.** A job in another state pool, or after the deletion of the pool, has no such record. The objects then equal those of a history without the overwrite or the revert.

**A regression of the first version,** which a tester, a model, showed with `test_cleanup_of_corrupt_plan_value.py`: `cleanup` failed on a corrupt plan summary. Such a job now passes nothing on.

**A regression.** `cleanup` first removed that object even if it was absent, which failed with a key for only the job's own objects. `test_any_command_finishes_an_interrupted_cleanup` showed it. It now reads first.

**Cost,** counted from the code. `cleanup` takes one read and one write more, and one write for each 256 KiB of records. A later job takes one read more.

**Tests.** The `cleanup` cases of `test_overwrite_advances_the_mtime_after_an_undone_job` and `test_reverted_journal_is_reported_after_undo`.
