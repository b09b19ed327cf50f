# `cleanup` with a read-only key advised an export that never counts, and then exited with 1

**Found by** a tester, a model. With the runbook's reader key, `cleanup` advised `audit` with that key, whose export is not recorded. After
an export with the operator's key it exited with 1, where a missing capability has code 3. Nothing was deleted.

**Cause.** [An earlier fix](bug-advice-with-reader-key.md) had removed the probe of the control object, which refused a key that may write only the job
object of a retired job.

**Fix.** `cleanup` probes the object that it writes first: the control object, or the job object if the job is retired.

**Test.** `test_cleanup_with_reader_key.py`.
