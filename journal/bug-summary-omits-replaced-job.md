# The summary and the report's counts omitted the losses of a replaced job

**Found by** a tester, a model. A mount had written, so `--restart` kept the published repair. The new job found no damage, and its
summary named neither the lost journal nor the lost owners.

**Cause.** Only the report's lists read the audit logs of replaced jobs, and only records with a path.

**Fix.** The summary and the JSON show each replaced plan's findings beside the new ones. The report counts the records that still apply.

**Rejected.** One merged count in the summary. It needs a path lookup for each old finding, of which there may be millions, before the
operator can confirm.

**Cost.** `report` reads a replaced job's audit log twice.

**Test.** `test_kept_writes_of_replaced_job.py`.
