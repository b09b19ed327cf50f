# A replacement reverts the mount's rename and unlink of a partly purged file

**Found by** a tester, a model, as a gap of [the fix for queued purges](bug-queued-purge-after-restart.md).

**Steps.** Two files of the purge queue lack object 0, as after a crash during their purge. They are published in `lost+found/deleted`. The mount
renames one and unlinks the other. After `recover --restart`, both are in a new bucket. The report gives the old bucket as their last known path.

**Cause.** `scan_purged_files` (`src/recovery/inherited/purged_files.cc`) derives the planned version from the claims of the finding `deleted`, and
skips a finding without claims. A file with no backtrace and no dentry has none, so its purge item applies again.

**Fix.** A finding without claims has the planned version 1, as in the planner.

**Test.** `test_partial_purge_after_restart.py`.
