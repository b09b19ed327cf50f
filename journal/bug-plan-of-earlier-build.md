# A plan of an earlier build of 0.3.0 was published with its faults

**Found by** a tester, a model. Commit 444fa7d planned a crash with an open file in an erasure-coded pool. A later `publish` exited with 0,
and the first overwrite zeroed the rest of the file, although that build's planner did not have the fault.

**Cause.** `require_current_format` compared only format versions. Both builds call themselves 0.3.0 and write format 3. The resumption
of an unfinished scan and the advice of `cleanup` had the same comparison.

**Fix.** A job's parameters end with `kPlannerRevision`. A job of another revision is treated like one of an earlier format. It is in the
parameters, and not in the plan, because the evidence of an unfinished scan can have a fixed fault too.

Two things stay as they were for format 3. A replaced scan passes its options on. `--restart` still compares the pools, so that it does
not roll back a complete repair that another program has changed.

**Rejected.** The build id, which nobody can forget to raise. Any patch, even one that an operator needs to finish a publication, would cost a scan.

**Cost.** One more scan after such an upgrade. The earlier builds fail on the appended field, so they cannot open newer jobs.

**Tests.** `test_golden_jobs.py` with the job of format 3, two of whose cases fail without the fix, and `planner_revision_test.cc`.
The first case compiles 444fa7d, so it is not in the suite.
