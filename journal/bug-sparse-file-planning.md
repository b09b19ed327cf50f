# Planning time followed the apparent size of sparse files (FIELD-7)

**Found.** By a tester, a model. With one lost object, 300 sparse files of 1,000 GiB took 22.5 s of CPU time, against 0.4 s
at 1 GiB.

**Cause.** The PG of every absent object was computed.

**Fix.** Once a file has a finding, its first 4,096 absent objects stand for the rest.

**Cost.** The byte count of such a file is an estimate, and its loss marker covers all later objects.

**Tests.** `SparseFileTest`, which counts the lookups. It replaces a test that measured time.
