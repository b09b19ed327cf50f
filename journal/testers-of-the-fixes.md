# The testers of the first fixes after 0.4.0

All were models, on Ceph 16.2.15, and none had written the code that it tested. Each find has its own entry, or an expected failure.

| Part | Code | Load | Finds |
|---|---|---|---|
| Clients' record against the promises, with three monitors, cephx, and full and erasure-coded pools | 0.4.0 | About 80,000 mount calls, and 52 rounds of commands under faults | 4 |
| The rebuilt tree on four ranks | 0.4.0 | 315 random recoveries | 8 |
| The operator's tools | 0.4.0 | 136 rounds of concurrent commands under faults, and 287 backups | 6 groups |
| The mount | Its first fixes | Directed histories | 5, of which 3 were regressions |
| Backup and restore | Their first fixes | Directed histories | 8, of which 7 included regressions |
| The rebuilt tree | Its first fixes | Directed and random histories | 6, all regressions |
| Bad disks | Their first fixes | Directed faults, and 42 recoveries with re-peering | 5, of which 2 were regressions |
| Replaced jobs | Their fixes | Directed histories | 4, all regressions |
| Verdicts and reports | Their fixes | Directed histories | 5, of which 1 was a regression |

More than half of what the fixes' testers found was caused by the fixes. The corrections of those regressions, and the fixes that landed after a tester had begun, have had no tester yet.

## The speed changes and the second fixes

Three further models had about 25 minutes each, on Ceph 16.2.15.

| Part | Load | Finds |
|---|---|---|
| Digests, scans from replicas and PG surveys | 73 plans and recoveries under faults, with 3 replicas and cephx | 4, all regressions |
| The publication and the planner | 28 runs with faults, mounts or outside writes, and 21 comparisons with the earlier build | 2 regressions with one cause |
| Twelve fixes of rules and answers | 32 random and 14 directed histories | 5, of which 3 were regressions |

None ran long journals, the broadcasts or the resubmission in long batches. The corrections of these finds have had no tester.
