# A replaced job's move log outranked later changes by clients (OPS-4)

**Found by** two testers, both models. An MDS served a half-published tree, or a job of 0.1.0 had outlived its cleaned-up
successor. In the next recovery a private file got its former owner and mode as "repaired", and deleted files returned.

**Cause.** A move counted as unfinished if its dentry was at neither end when the next job scanned. That also holds for a
finished move whose dentry was deleted or lost later.

**Fix.** Once an MDS has run, a move to a directory that the job had committed is finished. The target's header cannot tell,
since the MDS writes it too. A rollback discards the commits. A job of format 1 whose successor is deleted holds no
moves once an MDS has run.

**Cost.** One read for each such move. If a committed target is lost before any client has changed the inode, the
attributes are reported as lost, although the old ones were right.

**A move that is not committed.** One that the job never began, whose source a client changes and damage then removes, looks like one that a
killed publisher had begun. Dropping both would lose the only copy of an inode in transit. Once an MDS has run, such a copy is therefore
trusted only if its source directory is committed, or if no MDS has written either dirfrag. Otherwise it keeps its xattrs and link target, but
becomes accessible to root only, with `attributes-lost`.

Wrong guess: that the plan has the prior header of each dirfrag. It has it only if it changes it, so two tests lost their owners after
another program had touched the target. The earlier job's scan has the fnode's version.

Regression, found by CI: without its job object, the earlier job's plan is unreadable, so every such inode became root's
(`test_move_log_of_a_replaced_job_is_read[job-object]`). A later job's inherited copy now counts as the comparison, if no MDS has run since
that job. With no such job, the inode stays root's and is reported. By reading, the copy of a successor from a build without this rule counts too.

It costs the owner of an inode that a killed publisher left in transit, if an MDS has then written to one of its directories.

**A purged file** stayed in lost+found, as `data-missing`. The MDS had replayed the old journal, and purged the file although the job had linked
it. RADOS losing the objects leaves the same dentry, but in both histories the file was deleted by its user. So once an MDS has run, a file
with the earlier job's finding `deleted`, the planned version and no object counts as deleted. The empty directories in lost+found stay.

A committed source alone is not enough: see `bug-uncommitted-move-target.md`.

**Tests.** `test_outdated_move_log.py`, `test_replaced_job_is_no_evidence_after_its_finished_successor_was_deleted`.

On Ceph 18 the client's removal of lost+found ends with ENOTEMPTY, before the recovery under test. The test's set-up accepts that error.
