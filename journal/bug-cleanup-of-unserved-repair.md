# `cleanup` deleted a repair that no MDS had served

**Found by** a tester, a model, with `test_cleanup_of_unserved_repair.py`. An unresponsive MDS held rank 0 behind the interlock, and `cleanup` deleted the undo images.

**Cause.** Any held rank counted as service.

**Fix.** It does not while the job holds the interlock.

**Test.** `test_cleanup_of_unserved_repair.py`.
