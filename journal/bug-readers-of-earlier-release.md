# Split reports trusted the readers that 0.4.0 had stored

**Found by** a tester, a model, with the unchanged release and the first version of `test_split_report_of_earlier_plan.py`.

**How it showed.** After the upgrade, `report --split-by group` still gave a group a name that an ACL denies: for a finished job of 0.4.0, for its successor, and for its export.
The changelog asks operators to check their pages, so they would have written them again and trusted them.

**Cause.** The earlier fixes were in the planner, which computes who may see a path. The report took the stored readers of any release.

**Fix.** An audit record has `readers_version`, in the export too. A split report ignores the readers of any other version, counts those findings as on no page, and warns.

**Not chosen.** The job's planner revision would cover neither an export nor the records of several jobs in one report. A refusal would stop scripts, also for a successor with few inherited findings.

**Cost.** One byte per stored record, and 20 per exported one. The findings of 0.4.0 can no longer be split.

**Tests.** That file, now with the golden job of 0.4.0 and an export without the version.
