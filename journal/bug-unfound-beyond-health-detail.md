# Other pools' unfound objects hide those of the filesystem

**Found by** a tester, a model, who read the check for unfound objects. With ceph-mgr running, `plan` did not wait for an unfound
later object. After `mark_unfound_lost delete`, `recover` succeeded and the file had no finding.

**Cause.** `query_missing_objects` reads the PGs that `health detail` names. The monitors name at most `mon_health_max_detail`
of them, from all pools and in no fixed order, and the line that says so is ignored.

**Fix.** If the list ends with that line, the job asks ceph-mgr for the pool's PGs with `pg ls`. It waits if ceph-mgr does not answer.

**Cost.** A key without `mgr 'allow r'` waits while other pools fill the list. The message names the capability.

**Limit.** The list of `PG_DEGRADED` is cut too. Unless ceph-mgr lists it, a recovering PG that it omits is
[compared again](bug-recovering-pg-without-manager.md) only if its version or its primary changes.

**Tests.** `test_unfound_beyond_health_detail.py`. Without the fix, its `omitted` case passes only if the monitors happen to name the file's PG.
