# `recover` drops the options of a job with a corrupt control record (open)

**Found by** a tester, a model, who tested [a fix](bug-advised-restart-options.md). The bug is older than that fix.

**How it shows.** After `plan --prefer-dentries`, the control record is corrupted. `recover --yes` would have resumed the job with that option.
It warns that the job cannot be resumed, creates one without the option, reverts a directory's rename, and exits with 0.

**Cause.** `replace_corrupt_records` gives the job a final phase. `find_previous_job` (`src/recovery/start_job.cc`) then sets no `stale_reason`,
which `inherit_options` requires. The job's parameters are intact.

**Fix.** None yet. Without `--restart`, the successor of a job that was ended by damage to its state could inherit the options too.

**Test.** `test_options_after_corrupt_control.py`. Its `corrupt` case is expected to fail.
