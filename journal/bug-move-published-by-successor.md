# An earlier mode returns if an MDS has served a move's target that a later job published (open)

**Found by** a tester, a model, by reading the fix in `bug-uncommitted-move-target.md`.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it and publishes the target. The interlock is
removed, a client runs `chmod 600`, and the dentry is lost. Job 3 restores the mode 644 from the move log of job 1.

**Cause.** `may_be_written` (`src/recovery/inherited_evidence.cc`) reads only the write intents and claims of the job that logged the move.
Job 2 inherited the dentry, so it has no move of its own, and its intents and commits are not applied to the move of job 1.

**Not fixed, and not yet tried.**

**Test.** `test_move_published_by_successor.py`, which is expected to fail except for its control.
