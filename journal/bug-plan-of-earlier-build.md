# A plan of an earlier build of 0.3.0 is published with its faults (open)

**Found by** a tester, a model. Commit 444fa7d planned a crash with an open file in an erasure-coded pool. The current `publish` exited with 0,
and the first overwrite zeroed the rest of the file, although the current planner does not have that fault.

**Cause.** `require_current_format` compares only format versions. Both builds call themselves 0.3.0 and write format 3.

**Not fixed, and not yet tried.**

**No test in the suite.** The reproduction compiles that commit.
