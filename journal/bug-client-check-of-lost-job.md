# A lost job object cancels the stop for the client check

**Found by** a tester, a model. A job had stopped for the client check, and then lost its job object. The next `recover --yes`
reopened, and a suspended client wrote its cache over newer data. Deleting the state pool has the same result.

**Cause.** The job has reset the journals, and only its state records their loss. The MDS interlock, which shows an unfinished
repair, does not count as lost session records.

**Fix.** Session records count as lost if a job with a complete tree has no record of its fence, or if the interlock is set and no job that has
written is left.

**Cost.** After such a loss the next job stops even if the records were complete.

**Test.** `test_client_check_stop.py`.
