# A damaged version digit makes a job that of a newer release

**Found by** a reviewer, a model, by reading. One flipped bit turns `engine format 1` into `engine format 3`, and even `--restart` refused the job.

**Cause.** The key has no checksum, so that every release can read it.

**Fix.** A new job stores the text twice. A job is that of a newer release only if the copy does not have this release's text.
The jobs of 0.2.0 and earlier have no copy.

**Test.** `DamagedStateTest.RestartReplacesAJobWhoseVersionDigitIsDamaged`.
