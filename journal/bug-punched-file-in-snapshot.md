# A snapshot's file was cut short if a punched hole had removed its new objects

**Found.** By a tester, a model, in 2 of about 500 files of random histories with holes. A file grew, was snapshotted, and
lost its new objects to a punched hole, all in a lost journal. The snapshot had the old size, and no finding.

**Cause.** The head's objects agreed with the recorded size, so the file counted as intact and its clones were not read.

**Fix.** After a journal loss, a whiteout that extends beyond the recorded size makes the planner read the clones. If a
snapshot that reads the head's attributes has more data, it gets the clones' size.

**Cost.** Those reads. A hole that only shortens an object leaves no whiteout, and is still missed.

**Tests.** `test_snapshot_of_punched_file.py`.
