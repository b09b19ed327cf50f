# Trimming or a split hid that a primary lacked a data object

**Found by** a tester, a model, with the scripts that became `test_missing_object_during_trimming.py` and `test_uncounted_primary.py`. 0.4.0 drops such a file in any case.

**Symptom.** Exit code 0, and a file that two replicas had got no path, or read as zeros.

| History | Cause |
|---|---|
| The OSDs trim a snapshot during the scan | The device reader noticed the deficit, but its attempt failed at a trimmed whiteout. After two such attempts the reader counted as broken, and the retries through librados recorded nothing |
| The same | The statistics were compared with a listing of another time, so each trimmed whiteout offset one missing object |
| The PG has split since its last scrub | Its statistics are estimates, and nothing replaced them |

**Fix.** A deficit no longer counts against the reader. The statistics prove a PG complete only if the scan has listed its objects and as many whiteouts as it had when the scan began.
For each other data PG, the copies' devices count their objects without whiteouts, which trimming does not change. A primary without device access is read through librados. One with fewer objects than a replica refuses the job.

**Rejected:** to refuse any difference of the copies' digests. A replica that lacks an object would stop a job that has not read it, and only after a split.

**Cost.** None if the statistics are exact and no whiteout is trimmed. Otherwise one stage after the planner reads the onodes of each copy of those PGs. Without any statistics, that is every data PG.

**Open** if no replica's devices can be read: librados lists only the primary, and can ask a replica only for a name that is known. A scrub of the PG before the job makes the statistics exact.
