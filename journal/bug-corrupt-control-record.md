# A corrupt control record or job counter (open)

**Found by** a tester, a model, who corrupted each kind of state object of a partly published job. With one flipped bit in the
phase, `recover` skipped the rest of the publication, reopened the filesystem and exited with 0. With an undecodable control record
or counter, every command exited with 1, and named neither the object nor a remedy.

**Cause.** Both values are stored without an envelope, and `restore_lost_job_objects` handles only absent objects.

**Fix.** None yet.

**Tests.** `test_corrupt_control_record.py`. Its three damaged cases are expected to fail.
