# Review of the tests that changed after 0.4.0

A model that wrote none of these changes read `git diff --diff-filter=MD 3fc7db29 -- tests lab`, and the later edits of tests that were new since then.
The question was whether each check is as strict as before, and whether a fault test kept its limits, timing, workload and seed.
Verdicts are by reading, unless a run is named. Files that only gained cases or helpers are not listed. Nobody else has reviewed the restorations.

## Strictness that was restored

| Check | What was lost | Now |
|---|---|---|
| `promises/loss_checks.py` | Any inode could lose its group and other bits if the product itself called it `possibly-deleted` | The damaged dump must have the parent's dirfrag without that dentry. A new falsification restricts a stored name with such a finding |
| `harness/false_doubts.py` | `attributes-uncertain` for a "lost dirfrag" passed for every inode once any journal was damaged | A copy must survive, and one of the inode's parents must have lost a dirfrag or a dentry. No false alarm in 15 histories |
| `lab/checker`, `has_vacated_name` | It allowed both modes, also at journaled names, so it could not notice a missing restriction | A new name counts only by the inode's own backtrace. For a file in an intact dirfrag the restriction is required |
| `test_unread_copies.py` | A fault's timing: the OSD stopped before `recover`, and no longer during the scan | That case stays, since the former one was a race. A new case stops the OSD at the scan's first log line, with the former `--max-ops`, and expects the refusal |
| `test_unfound_with_manager_timeout.py` | `mon_mgr_beacon_grace` fell from 3,600 s to 300 s, after which a slow run would test nothing | It asserts that `MGR_DOWN` is absent at the end |
| `test_mount_killed_during_flush.py` | After a change of its workload, it would have passed without reaching its stop | It asserts the stop |
| `test_verdict.py`, duplicate primary dentry | It passed on 0.4.0, through another finding | It asserts `duplicate-primary` |

The lab's checker found no violation in 48 seeds of `simulate-hosts --check` with 30,000 objects, or in 6 with 300,000 objects and 20,000 collisions.
With the restriction removed from the planner, it failed on both seeds that were tried.

Requiring the restriction wherever it was allowed failed: the planner lowers a dirfrag's committed version if a surviving journal has an update that the dirfrag lacks.
So the checker still allows both modes there, and for directories. With `--destroyed-journals 0` and hundreds of lost dirfrags it reports violations on 0.4.0 too; that was not examined.

## As strict

| Test | Why |
|---|---|
| `test_old_journal_after_replacement.py` | It waits for the same stored expire position, through the harness's decoder |
| `test_pool_settings.py` | The former refusal's workload is now a case that must succeed, with the same comparison. The refusal has a new workload of one file, whose xattr is compared whole |
| `test_unpublished_findings.py` | The former expectation is the case `kept` |
| `test_report_page.py`, `test_summary.py`, `test_report_of_replaced_job.py`, `row_selector_test.cc`, `osd_reader_test.cc`, `backup_format_test.cc` | Exact values of the new wording, column, error codes and format |
| `replay_finding_test.cc`, `verdict_test.cc`, `precondition_test.cc` | The fixtures gained what the new rules read, and the nearest opposite cases were added |
| `lab/checker`, a promoted hard link | Still one exact expectation |
| `harness/mount.py`, `harness/osd_stress.py`, `test_runbook.py`, `test_agent_spec.py` | The default answer has its own test, and only an OSD with the known assertion may abort |

## Exact, but the product's behavior changed

| Test | The change |
|---|---|
| `planner_revision_test.cc` | A successor inherits no option from another revision, as the manual always said |
| `test_job_replacement.py` | Two replaced jobs of format 3 need `--restart`. The tree is compared as before |
| `test_restore_listing.py`, `test_restore_site.py`, `test_restore_earlier_formats.py` | Group bits need `--listing-without-acls`. A listing with one locked line counts as intended, so that test has two files |
| `path_readers_test.cc` | A directory's owner may read the names in it below another group's project |
| `cases/snapshots.py` | A snapshot that only the journal has need not give `snap-table`. `test_verdict.py` asserts that it is no damage |

## Looser, and not restorable in the test

| Test | Why |
|---|---|
| `test_replica_copies.py`, `object_comparison_test.cc`, `replica_comparison_test.cc` | The data of replicas is compared only with device access. The rest is a known issue with an expected failure. One test's fault changed from a removed copy to an added xattr |
| `lab/simulation/sequence/scrub.cc` | It accepts a scheduled truncation whose bits equal the stored dentries, and does not check that each pending truncation has its event |

## The changes of the speed work and the later fixes

The same model read the changed and deleted tests since `b677203c`, which other models had written.

| Test | Verdict |
|---|---|
| `foreign_journal_test.cc` | **Two tests were lost**: a new file of that name had overwritten them. They are restored and pass, and the new ones are in `other_filesystem_journal_test.cc` |
| `harness/losses.py` | Looser, by a rule with its own evidence: the restriction needs more names than the surviving nlink, and a private directory that one of them bypasses |
| `harness/evidence.py` | Looser. A directory that only a queued, deleted file's backtrace names may be in lost+found, as for any other former descendant. It has a finding, but a live empty directory does lose its path |
| `test_publication_with_paused_osd.py`, first pass | A new fault test whose workload rose from 20,000 to 30,000 objects when the product's guarantee was limited to long batches. No e2e test has a shorter batch |
| `test_faults.py`, every process is killed | Its faults and timing are unchanged. A replica stage of the scan may end after a kill in the planner, beside which it now runs. One that `status` shows as complete must still be unchanged, so only a repetition within that lag would be missed. It passed 6 of 6 runs on Ceph 18 |
| `lab/simulation/sequence` | Looser: an inode with lost attributes may regain its type, xattrs and target, but only all three exactly as they were, and as root's. Its operator now also follows a refusal's second step |
| `test_journal_of_other_filesystem.py` | Expects a refusal instead of a finding, follows both of its steps, and keeps the assertions about the tree |
| `test_deep_scrubbed_append.py`, `test_damaged_replica_table.py` | Stricter |
| `test_replica_copies.py`, `test_replica_digests.py`, `replica_comparison_test.cc` | They cover more objects and both paths. The count of tasks per host is no longer asserted there |
| `test_operation_counts.py` | The same bound on reads per object, over the objects that are now digested too |
| `local_repair_test.cc` | One task per host is no longer asserted for reads that were removed, and a new test counts the reads. The other case needs a mount lease to reach its phase |
| `test_mount.py` | Its workload of 0.4.0 is back |
| `shuffle_test.cc`, `bound_task_test.cc`, `device_path_test.cc`, `unstored_directories_test.cc`, `test_possibly_deleted_in_snapshot.py`, `test_undone_damage_after_replacement.py` | As strict: fixtures and further cases |
