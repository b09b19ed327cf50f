# A kept repair's evidence was ignored once its control record was lost

**Found by** a tester, a model, who corrupted the control record in each state of a job. A job went stale after `--keep-offline`, and
a second job was planned. After the first job's record was corrupted or removed, `--restart` put a file that the mount had deleted
into lost+found.

**Cause.** `restore_job` restores a replaced job only if its last request was `abandon`. A stale, complete repair is finished with
`holds_evidence` and runs no such request, so it reads as retired without evidence.

**Fix.** Before its scan, a job stores the numbers of its required predecessors in its own job object. `restore_job` also restores a job that a
successor lists.

**Rejected.** Restoring every complete repair would make a job of an earlier incident a source of outdated moves.

**Limit.** The list is deleted or lost with the successor, and earlier releases stored none.

**Tests.** `test_lost_control_of_kept_repair.py`. It includes a repair that an MDS has served, which must not be restored.
