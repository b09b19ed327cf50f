# A kept repair's evidence is ignored once its control record is lost (open)

**Found by** a tester, a model, who corrupted the control record in each state of a job. A job went stale after `--keep-offline`, and
a second job was planned. After the first job's record was corrupted or removed, `--restart` put a file that the mount had deleted
into lost+found.

**Cause.** `restore_job` restores a replaced job only if its last request was `abandon`. A stale, complete repair is finished with
`holds_evidence` and runs no such request, so it reads as retired without evidence.

**Not fixed, and not yet tried.**

**Tests.** `test_lost_control_of_kept_repair.py`, which is expected to fail.
