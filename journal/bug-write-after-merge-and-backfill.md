# An outside write that returns a PG to its recorded version goes unnoticed

**Found by** a tester, a model, by reading the fix in `bug-trimming-after-pg-merge.md`, which introduced it.

**How it shows.** A data PG has merged before the job, and has the version 547 at `plan`. A file's second object has 546. The PG is
backfilled, which resets its version to 0. Another program appends to the object, so both have 547. `recover` publishes the outdated
plan, and the appended bytes lie beyond the file's size.

**Cause.** That fix assumed that a version cannot return to the recorded value. The manifest has
no version of a later data object, so no other comparison finds the write.

**Wrong guess.** A backfill alone does not show it. A write gets at least the log's version, which is below the objects' only after a merge.

**Fix.** The rule is deleted. The cost is the earlier bug, a needless scan.

**Test.** `test_write_after_merge_and_backfill.py`.
