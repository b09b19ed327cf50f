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

**Open.** A move that the job never began, whose source a client changes and damage then removes, looks like one that a
killed publisher had begun. Dropping both would lose the only copy of an inode in transit. It needs an MDS on a
half-published tree, which the interlock prevents in format 3.

A purged file still stays in lost+found, as `data-missing`. The report blamed the move log, but the audit log shows a stored
dentry: the MDS replayed the old journal, and purged the file although the job had linked it.

**Tests.** `test_outdated_move_log.py`, `test_replaced_job_is_no_evidence_after_its_finished_successor_was_deleted`.
