# The report omits losses of a replaced job (open)

**Found by** a tester, a model, who compared the reports of a job and of its successor. After the mount had renamed an
ancestor of files with `attributes-lost`, the report after `--restart` listed no lost owner. After a complete repair had become
stale, the report lacked its `snapshot-incomplete`.

**Cause.** `is_in_effect` keeps an earlier finding only if its recorded path still leads to its inode. That fails after a
rename, and for a path through `.snap`.

**Not fixed, and not yet tried.**

**Tests.** `test_report_of_replaced_job.py`, which is expected to fail.
