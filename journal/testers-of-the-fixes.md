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

## The faster system

Three further models had about 50 minutes each with `1cb171a8`, on Ceph 16.2.15 and 18.2.7.

| Part | Load | Finds |
|---|---|---|
| The core on the device path, and the ten fixes that had had no tester | 34 plans and 20 runs with faults on long journals, 40 random workloads with subvolumes or erasure coding, and 14 ranks | 4, of which 2 were incomplete fixes |
| Clients' record against the promises, with three monitors, three replicas, cephx and full pools | 45 rounds with 60 faults, 56 incidents after a mount's writes, and 2 compactions of the log | 3, all in 0.4.0 too |
| The mount, the operator's tools and the upgrade from 0.4.0 | 32 random sequences, mixed agents, and jobs killed at 12 points | 6, of which 2 were regressions |

They did not run five monitors, a kernel client, or the scratch pool and backups under faults.

Four more models then tested the fixes for 20 to 45 minutes each, on Ceph 16.2.15 only.

| Fixes | Cluster runs | Finds |
|---|---|---|
| Reports, fencing, backups and `restore-attributes` | Not counted | 5, of which 2 were regressions |
| Rules, the verdict and replaced jobs | About 110 | 6, of which 4 were regressions |
| The comparison of copies, and memory | About 45 | 3, of which 2 were regressions |
| The corrections of those, and later fixes | About 80 | 4, of which 2 were regressions |

The corrections of the last four finds and the fixes after `694aa685` have had no tester. The copying of computing tasks, the planner's caps and the agents' specifications were only read.
Another model read the tests that changed after `694aa685`. One exception of the oracle was removed for that, and three assertions were restored.

## The site

A model generated a site of 42,036 entries with ACLs and hard links through four ranks, and destroyed two journals and one dirfrag in 200. The reference was the MDS's replay of the same crash, not the clients' record. With `aa00d037`:

- `explain` called none of 631 differing paths intact. They were a sample of up to 60 for each kind of difference but mtimes.
- The pages of 17 users, 5 groups and everyone had 23,289 paths. Each of their readers could list the parent of each, by the reference's modes and ACLs.
- The reports were byte-identical before and after [their faster selection](bug-split-report-time.md).

## The first scripts of 0.4.0's bugs

With `1cb171a8`, 373 of their 398 cases passed unchanged. 13 showed bugs that were open then. The other 12 assume behaviour that a fix has changed:

| Script | Why it fails | Instead |
|---|---|---|
| `test_client_move_in_transit.py`, `test_successor_killed_between_passes.py`, `test_successor_snapshot_restriction.py` | 5 cases wait for a stage that is now `first_pass.write_objects` | They pass with that name |
| `test_successor_pg_repair.py` | 2 cases expect a plan while a primary lacks an object, which is refused | `test_pg_repair_after_plan.py` |
| `test_operator_inherited_options.py` | 2 cases continue an earlier release's job without `--restart` | `planner_revision_test.cc` |
| `test_record_unread_copy.py` | Its fault races with the scan, and the refusal can have another text | `test_unread_copies.py` |
| `test_known_unreported_journal_loss.py` | It expects a finding for a foreign journal, which is refused | `test_journal_of_other_filesystem.py` |
| `test_client_former_writer.py` | The harness answers `ignore` for the client that it expects to be blocklisted | `test_writing_mount_needs_the_answer_and_carries_it_out` |
