# A timeout of ceph-mgr fails the job with a JSON parse error

**Found by** a tester, a model, who ran the [check for unfound objects](outside-writers.md#unfound-objects) just after killing ceph-mgr.

**How it showed.** `plan` and `recover` exited with 1 and `json.exception.parse_error.101`, where they should wait and name the cause.

**Cause.** `query_manager` parses the output unless `mgr_command` returns a negative value. After a timeout the output is empty and the
value is not negative; it is probably a positive ETIMEDOUT.

Wrong guess: a key without a manager capability fails in the same way. It waits.

**Fix.** Any result but 0 counts as no answer. The only other call of `mgr_command` does not read its output.

**Test.** `test_unfound_with_manager_timeout.py`. Its `killed` case fails without the fix.
