# After a replaced job, `restore-attributes` reverted a layout and omitted names

**Found by** a tester, a model, with `test_restore_evidence_of_replaced_job.py`.

**How it showed.** Job 1 wrote the repair, and `--restart` replaced it. A RADOS namespace that root set afterwards went back to the backup's, which was a regression. Names that only the lost journal had did not return to a directory that users had written since.

A second tester showed two exposures. A write through the mount before the replacement counted as a change before the failure, so a lost `chmod 700` went unnoticed (`test_outdated_ancestor_after_mount_write.py`), and so did the removal of a colleague's hard link (`test_inference_after_mount_unlink.py`).

**Cause.** The command read the replaced jobs' findings, but only the last job's plan, journal reports and start time. That job had found a reset journal and nothing to change.

**Fix.** `restore::Incident` has all of those jobs. A journal's loss, a prior backtrace, an fnode and the start time come from the first job that has them, and a layout from the last. An inode that any of them has reported is not recreated.

**Cost.** One more lookup for each replaced job, wherever the plan is read. If that job's state is damaged, the result is as before.

**Tests.** The three scripts, with their controls.
