# Three ways to lose the audit log (OPS-7, OPS-10c)

**Found by** two testers, both models. The runbook exported each job to one file name, so the last export replaced the
log of the published job. `cleanup` deleted a log after its export had failed on a full disk, if anyone had read the log
before. And it deleted a plan without any export.

**Cause.** Any unfiltered `audit` set `is_audit_exported` for good, and `cleanup` required it only of a job that had written.

**Fix.** An export clears the flag first, because the shell may just have truncated the earlier file, and sets it after
`fsync`. Output to a terminal does not count. `cleanup` requires it of each job with a plan. The runbook takes a new file
name from `mktemp`, and runs `cleanup` only after a successful export.

**Cost.** `audit | head` after an export makes `cleanup` ask for another one. `audit | wc -l` still counts, since a
pipe to `gzip` looks the same.

**Tests.** `test_failed_export_does_not_permit_cleanup`, and those of `cleanup` in `test_runbook_variations.py`.
