# `recover` drops the options of a job with a corrupt control record

**Found by** a tester, a model, who tested [a fix](bug-advised-restart-options.md). The bug is older than that fix.

**How it shows.** After `plan --prefer-dentries`, the control record is corrupted. `recover --yes` would have resumed the job with that option.
It warns that the job cannot be resumed, creates one without the option, reverts a directory's rename, and exits with 0.

**Cause.** `replace_corrupt_records` gives the job a final phase. `find_previous_job` (`src/recovery/start_job.cc`) then sets no `stale_reason`,
which `inherit_options` requires. The job's parameters are intact.

**Fix.** The command that finds the corrupt record inherits the options, as from a stale job.

**Rejected.** Inheriting from every retired job. An interrupted `--restart` leaves one too, and was meant to drop the options.

**Limit.** By reading, the options are still dropped if that command ends before it has created the successor.

**Test.** `test_options_after_corrupt_control.py`. Its `corrupt` case failed before.
