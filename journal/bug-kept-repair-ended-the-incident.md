# A stale repair was taken for the end of the incident

**Found by** a tester, a model. After `--keep-offline`, another program wrote one object. The next `recover` put the files that the
mount had deleted into lost+found, and its report had an empty CSV although lost+found had entries.

**Cause.** A complete repair that becomes stale is kept, and moves to the phase `finished`. Every search for earlier jobs ended at
that phase, on the assumption that an MDS had purged the strays and the users had their report.

**Fix.** Such a job sets `holds_evidence` unless an MDS has run, and the searches end at `Control::has_ended_incident`.

**Rejected.** Reading `holds_interlock` for the same purpose. An operator can remove the interlock without starting an MDS, and
earlier formats have none. That flag also stayed set after its keys were removed, so that a successor's keys hid the MDS that had
run; replacing a job now clears it.

**Cost.** `cleanup` refuses the kept job until its successor has reopened the filesystem.

**Tests.** `test_mount_unlink_in_kept_repair.py`, `test_stale_job_successor.py`.
