# A replaced job applied the snap table's events twice (SNAP-6)

**Found.** By a tester, a model, who killed `recover` between the writes of the tables and of the journals, after a mount
write, and then ran `--restart`. A removed snapshot returned, and another was listed twice.

**Cause.** The repaired table had the effects of all journaled events, but only the stored version plus 1. The remaining
events then looked new and contiguous, and took new ids.

**Fix.** The repaired table has at least the version of the last journaled event. An MDS that starts in that window skips
them for the same reason.

**Cost.** None.

**Tests.** `test_snapshots_table_replayed_twice.py`.
