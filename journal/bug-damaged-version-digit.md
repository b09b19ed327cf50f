# A damaged version digit makes a job that of a newer release

**Found by** a reviewer, a model, by reading. One flipped bit turns `engine format 1` into `engine format 3`, and even `--restart` refused the job.

**Cause.** The key has no checksum, so that every release can read it.

**Fix.** A new job stores the text twice. A job is that of a newer release only if the copy does not have this release's text.

**Second fix.** The jobs of 0.2.0 and earlier have no copy, and were still refused. Their parameters have a checksum, and begin with a job format that no
later release writes.

**Rejected.** Taking every job without a copy for an earlier release's. `--restart` would then overwrite a newer format that lacks that key.

**Tests.** `DamagedStateTest.RestartReplacesAJobWhoseVersionDigitIsDamaged`, and `test_restart_replaces_a_job_whose_version_digit_is_damaged`
with a job of 0.2.0.
