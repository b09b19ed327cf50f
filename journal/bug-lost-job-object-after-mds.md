# A lost job object hides that an MDS has run

**Found by** a tester, a model. A move was published, the interlock removed, and a client gave the file to another user with mode
0600 and wrote to it. After the loss of that dentry and of the job object, `recover --restart` gave the new content to the earlier
owner with mode 0644. The findings were only `dentry-restored` and `size-grown`. An unpublished move behaves alike, also if the
control object is lost too.

**Cause.** For the latest job, `restore_job` (`src/recovery/lost_job_objects.cc`) stores the current `last_failure_id`, even if
the interlock is absent. `has_mds_run` is then false, so `scan_unfinished_moves` trusts the whole move log.

**Fix.** The restored job gets the current failure id only if every rank still has the interlock. The cost: if the interlock is gone
too, the move log is treated as after an MDS, even if none has run. A tester showed that once: after an interrupted publication,
the loss of the job object and of `mds0_sessionmap` gave moved files to root, where they had kept their owners.

**Test.** `test_lost_job_object_after_mds.py` fails without the fix, except for its control.
