# A finished job's lost control object makes its predecessor evidence again

**Found by** a tester, a model, by reading the fix in `bug-lost-control-of-kept-repair.md`.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it, reopens the filesystem, and later loses
`recovery_control`. A client gives the file to another user, with mode 600 and new contents. In the next incident its dentry is lost, and
`recover` restores the first owner and the mode 644 as `dentry-restored`. A corrupt control record and a lost job object did not do that.

**Cause.** Only the control record of job 2 says that the incident has ended, and an absent one reads as retired. `visit_predecessor`
(`src/recovery/inherited_evidence.cc`) therefore continues to job 1, which holds evidence until `cleanup`. Its move is trusted as in
`bug-move-published-by-successor.md`.

**Fix.** A job also stores `is_repair_finished` in its job object. With that value, a lost or corrupt control record is recreated as
finished. For a job without the value, a successful `recover` as its latest request shows the same.

**Cost.** One write at the end of a job.

**Limit.** Neither exists if the operator removed the interlock of a complete repair, or the reopening was interrupted and never resumed.

**Test.** `test_lost_control_of_finished_job.py`.

One attempt to show the limit, with `publish --keep-offline`, a removed interlock and the lost control object, gave the right owner.
