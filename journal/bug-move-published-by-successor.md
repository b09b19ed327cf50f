# An earlier mode returns if an MDS has served a move's target that a later job published

**Found by** a tester, a model, by reading the fix in `bug-uncommitted-move-target.md`.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it and publishes the target. The interlock is
removed, a client runs `chmod 600`, and the dentry is lost. Job 3 restores the mode 644 from the move log of job 1.

**Cause.** `may_be_written` (`src/recovery/inherited_evidence.cc`) reads only the write intents and claims of the job that logged the move.
Job 2 inherited the dentry, so it has no move of its own, and its intents and commits are not applied to the move of job 1.

**Fix.** The intents and claims of each later job count too, if its writes stayed and an MDS has run since. A move is dropped if such a job
inherited it and committed its target.

A second cause showed by reading. Only the latest job recorded that the interlock had been removed, so the keys of job 3 hid from job 4 that
an MDS had run since job 1. A replacement now records it for every required job.

**Cost.** Up to four reads for each unfinished move and each such successor.

**Tests.** `test_move_published_by_successor.py`. It includes a successor that has not published the target, where the owner must stay.
