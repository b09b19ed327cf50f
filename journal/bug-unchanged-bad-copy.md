# A bad copy was believed if the plan did not change its object

**Found** by a tester, a model. With an outdated dentry in the primary's copy of an intact dirfrag, `plan` succeeded, and the file got its earlier mode back.

**Cause.** Only the objects that the plan changes were compared with their replicas, because a comparison through librados costs 0.44 ms for each copy.

**Fix.** [Every copy of the metadata pool is digested](replica-digests.md), on every scan path.

**Cost.** None with device access. Without it, librados reads all copies of all metadata objects: 2.7 times the objects and 1.4 times the dentries of the benchmark, but beside the scan and the planner.

**Tests.** `test_outdated_dentry_in_a_dirfrag_that_the_plan_does_not_change_is_refused`, which was an expected failure, and `test_replica_digests.py`.
