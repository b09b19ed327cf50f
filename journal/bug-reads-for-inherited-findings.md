# Each finding of a replaced job cost 13 serial reads

**Found by** a tester, a model: `test_limits_inherited_findings.py`.

**How it showed.** After a replacement, `report` sent 26,078 OSD operations for 1,000 files with lost attributes, and 29 without one. `explain` and `restore-attributes` waited for the same pass.

**Cause.** For each record, the command opened a cursor on each later audit log, walked the record's path in two plans, and read the control object.

**Fix.** Records are handled in batches of 16,384. A batch looks its inodes up in the later audit logs at once, and walks its paths depth by depth, with one read for each dirfrag. The backtraces
of inodes that have left their paths are read in the same way.

**Result.** Measured on real Ceph 16 with those 1,000 files: `report` takes 71 to 73 operations, and `explain` of a missing path 55, against 29 and 27 without a replacement.

With the later fixes, `report` takes 75 against 26, `explain` 104 against 41 for that path and 120 against 56 for one of the files, and `restore-attributes` 72 against 39, in one run each. The aim of twice the count is
missed by a constant: each pass over the findings opens the replaced job again, with 9 reads.

**Cost.** Memory for one batch. The operations no longer grow with the findings of a directory, but still with the number of dirfrags that each batch touches. Those are read concurrently.

**Test.** `test_reads_for_inherited_findings.py`.
