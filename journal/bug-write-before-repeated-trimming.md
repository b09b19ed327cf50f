# The trimming of two clones hides another program's write (open)

**Found by** a tester, a model, who read the fix in `bug-write-before-trimming.md`.

**How it shows.** Two removed snapshots each have a clone of a file's second object. After `plan`, a program appends to that object,
and both clones are trimmed. `recover` publishes the outdated plan, and the appended bytes are unreadable.

**Cause.** The second trimming replaces `prior_version`, so `trimmed_write_epoch` is 0, and `is_written_since` returns false.

**Not fixed.** No code was tried. The user version still exceeds the recorded one of the PG, but that comparison alone is wrong after a
backfill or a merge.

**Test.** `test_write_before_repeated_trimming.py`, whose `two-clones` case is expected to fail.
