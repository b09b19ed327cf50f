# A finished job's lost control object makes its predecessor evidence again (open)

**Found by** a tester, a model, by reading the fix in `bug-lost-control-of-kept-repair.md`.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it, reopens the filesystem, and later loses
`recovery_control`. A client gives the file to another user, with mode 600 and new contents. In the next incident its dentry is lost, and
`recover` restores the first owner and the mode 644 as `dentry-restored`. A corrupt control record and a lost job object did not do that.

**Cause.** Only the control record of job 2 says that the incident has ended, and an absent one reads as retired. `visit_predecessor`
(`src/recovery/inherited_evidence.cc`) therefore continues to job 1, which holds evidence until `cleanup`. Its move is trusted as in
`bug-move-published-by-successor.md`.

**Not fixed, and not yet tried.**

**Test.** `test_lost_control_of_finished_job.py`, which is expected to fail except for its control.
