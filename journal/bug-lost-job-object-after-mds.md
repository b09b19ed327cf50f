# A lost job object hides that an MDS has run

**Found by** a tester, a model. A move was published, the interlock removed, and a client gave the file to another user with mode
0600 and wrote to it. After the loss of that dentry and of the job object, `recover --restart` gave the new content to the earlier
owner with mode 0644. The findings were only `dentry-restored` and `size-grown`. An unpublished move behaves alike, also if the
control object is lost too.

**Cause.** For the latest job, `restore_job` (`src/recovery/lost_job_objects.cc`) stores the current `last_failure_id`, even if
the interlock is absent. `has_mds_run` is then false, so `scan_unfinished_moves` trusts the whole move log.

**Fix.** The restored job gets the current failure id only if every rank still has the interlock.

**Second fix.** If the interlock was gone too, the move log was treated as after an MDS even if none had run, and moved files lost their
attributes. The control record now has the job's failure id from its creation on, in `blocked_failure_id`. The test is
`test_moves_keep_their_attributes_without_the_interlock_if_no_mds_has_run`.

**Test.** `test_lost_job_object_after_mds.py` fails without the fix, except for its control.

**Still open.** If an MDS has run, the restored job's move log is no longer trusted, so the inodes in transit become root's.
`test_moves_keep_their_attributes_after_an_idle_mds[job-object]` is expected to fail. It passes if `publish --subtree` has written both ends.
