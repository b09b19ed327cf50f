# A metadata pool at its quota stopped a rank's registration and a job's replacement

**Found by** a tester, a model, with `test_repair_at_metadata_quota.py`. Release 0.4.0 has it too.

**Cause.** Each caller had to exempt its writes from the full flag, and three did not: the restored inode table, the strays' versions and the completion of a journal's reset.

**Fix.** `FilesystemWriter` exempts every write to the metadata pool.

**Cost.** None.

**Test.** That file.
