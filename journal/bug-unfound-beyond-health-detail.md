# Other pools' unfound objects hide those of the filesystem (open)

**Found by** a tester, a model, who read the check for unfound objects. With ceph-mgr running, `plan` did not wait for an unfound
later object. After `mark_unfound_lost delete`, `recover` succeeded and the file had no finding.

**Cause.** `query_missing_objects` reads the PGs that `health detail` names. The monitors name at most `mon_health_max_detail`
of them, from all pools and in no fixed order, and the line that says so is ignored.

**Fix.** None yet.

**Tests.** `test_unfound_beyond_health_detail.py`. Its `omitted` case passes only if the monitors happen to name the file's PG.
