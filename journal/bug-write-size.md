# A low `osd_max_write_size` stopped a job after its first write

**Found by** a tester, a model, with `test_known_write_size.py`.

**How it showed.** With a limit of 4 MiB, a dirfrag of 6 MB stopped the job with the interlock held.

**Cause.** A dirfrag's change was split into parts of 8 MiB.

**Fix.** A part has 3 MiB, which fits the lowest value that Ceph allows. A single larger dentry still needs the limit under which the MDS wrote it, and the error names the command.

**Cost.** Up to three times as many writes for a change above 3 MiB.

**Tests.** `test_dirfrag_is_written_under_a_low_limit`. The test of the refusal used this very dirfrag, and now uses one dentry of 5 MiB.
