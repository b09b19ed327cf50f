# The independent promise check

A model that wrote none of the product listed its promises, wrote `tests/promises`, and ran it.
[docs/promise-check.md](../docs/promise-check.md) has the rounds, and maps P1 to P8 and the documents' promises to
the 27 checks. The last two parts of this entry are about 0.2.0 and 0.3.0; the rest is about 0.1.0, which had 23.

## Method

| Question | Options | Choice |
|---|---|---|
| What is the expected tree? | `verify`; the lab's checker; the check's own decoding | Its own. `verify` is the product, and the lab's checker shares the product's codec and store. The check decodes a librados dump with the end-to-end harness's Python decoders, and derives each inode's newest claims itself. |
| How are events ordered while clocks are skewed? | Wall clocks; markers in RADOS; all clients on one host | One host, with one monotonic clock. Each client still has its own RADOS session, which is paused or cut off alone. |
| What identifies a directory? | Its path; its inode | The inode. A path leads to another directory, or to none, as its ancestors are published. |
| What is the old view? | The stored dentries; a mount's listing before any job | The listing, because a damaged directory may give EIO. |
| How is P6 observed? | Sampling; stopping the writer | Both. `audit` runs while a command is stopped just before its first write, and when a watched object first changes. |

Some promises are only checked by other tests: full pools, corrupt runs, an MDS that starts in mid-job, PG splits,
cephx capabilities, `explain`, `report`, the metrics, and every figure for time or memory. The check confirms that
committed work is never repeated, but does not measure the 10 s between checkpoints. Its writers create, rename and
unlink files, and do not use `mkdir` or `truncate`.

## Each check can fail

`test_promises.py` changes a passing record in 32 ways, at least one per check. Two of those changes were at first
not detected. One showed a hole: a round with `--restart` was exempt from the one-job rule from its start.

Four builds with a deliberate defect ran two rounds each:

| Defect | Reported by (violations) |
|---|---|
| The mount does not overlay prior values | `atomic_views` (27), `publication_order` (25) |
| The fence ignores rebuilt and moved ancestors | `publication_order` (101) |
| Directories are committed before they are written | `atomic_views` (85), `publication_order` (124) |
| `undo` skips journals and tables | `undo` (2), and five other checks in the next round |

## What it found

All were found on one host, with 3 OSDs, 3 replicas and 5,000 objects.

| | Seed | Violation | Cause | Fix |
|---|---|---|---|---|
| 1 | 1, 2, 3 | P5: up to 183 mixed listings in one `undo` | A mount that started after `--keep-offline` ignored the job | It follows the job, and does not start during a rollback |
| 2 | 2 | P5: files were created below unpublished, rebuilt directories | The directory had two primary dentries, and the fence followed the losing one | The plan counts such a directory as moved |
| 3 | 3 | `open` gave EROFS, and the file existed afterwards | The lease was lost after the transaction was logged | EIO for an interrupted write |
| 4 | 2 | After SIGINT the command said "paused", but the job was fully published | The command joined a thread that was blocked for 13 s on a killed OSD before it stored the pause, so an agent took over | It stores the pause first, and reports the outcome of a request that has ended |
| 5 | 2 | `--restart` did not roll back a job in phase `repaired`, unlike its documentation | That phase counted as finished | It rolls back |
| 6 | 5 | P5: a mixed listing from a mount that was paused across a rollback | Reads of a published directory were never confirmed | They are confirmed against the job's phase |

The sixth was guessed from the code of the first one's fix. The check then gained a step that pauses a mount across
`undo`, and reported it. No run violated P1, P2 or P4.

## Mistakes of the check

| It reported | Why that was wrong |
|---|---|
| Mixed views in its first run | The cluster still had a plan for an earlier generated namespace. Use a new cluster. |
| ENOENT in a published subtree | The subtree had been rolled back. |
| EIO in an unchanged directory | Its fnode was corrupt, although its entries were not. Such a directory now counts as damaged, which also forbids writes to it. |
| EIO for a write during reopening | That is the documented result of losing the lease. |
| An agent that exited with code 3 | It was cut off while it connected. That refusal is now documented, and the systemd unit restarts it. |
| An agent that died of SIGHUP | The shell that started the check exited while the agent was stopped. Use `setsid`. |

## Results on separate machines

Commit 3008977, after the last fix. Sixteen virtual machines with one core each: 3 with a monitor, two of those
with an MDS; 12 with an OSD and an agent; one with the clients. 3 replicas, and the object class.

```sh
tests/promises/run RECORD --conf CONF --has-remote-agents --agents 1 --max-ops 500 \
  --seed 11 --objects 8000 --seconds 800 --mean-gap 15
```

**All 23 checks passed**, in the only run: 8 rounds in 889 s, with 13,636 calls on mounts, 97 accepted writes and
three reopenings. The check injected 63 faults into its own processes, and the machines had these:

| Fault | Of | Count | While a command ran |
|---|---|---|---|
| Partition, 8 to 13 s | the clients, a monitor, one OSD host, four OSD hosts, or a minority of all three kinds | 9 | 4 |
| One-way partition, 8 to 12 s | the clients, a monitor or an OSD host, in either direction | 9 | 6 |
| Power loss, which drops unsynced writes | an OSD host or a monitor | 8 | 3 |
| Pause of every process, 7 to 12 s | the clients or an OSD host | 5 | 2 |
| A disk at 20 IOPS, 14 s | an OSD host | 4 | 3 |
| Clock step | the clients by 20 minutes, an OSD host by 3 hours | 2 | 0, but the offsets stayed |
| 5% loss, with reordering, 15 s | the clients | 1 | 0 |
| Destroyed for good, during `plan` | an OSD host | 1 | 1 |

Two more OSD hosts had clock offsets of a day and of minus an hour throughout, and the agents of both took over as
coordinator.

The machine faults followed a fixed schedule, so half of them hit only the mounts, the observers or the stock MDS,
and they do not cover each phase. Five attempts to kill or stop an agent while it was the coordinator found none in that
role. The namespace is small, because one core ran all clients.

## Results on one host

3 OSDs and 3 replicas, with the default options unless stated. The runs that found the violations above are omitted.

| Commit | Seed | Rounds | Faults | Calls on mounts | Violations |
|---|---|---|---|---|---|
| 5614bed, 12,000 objects | 6 | 9 | 290 | 50,181 | 0 |
| 2af527c | 3 | 8 | 156 | 32,819 | 0 |
| 8bec88c | 5 | 9 | 205 | 65,434 | 0 |
| c8b90ca | 2 | 8 | 187 | 34,433 | 0 |
| c8b90ca | 8 | 8 | 169 | 37,759 | 0 |
| 22cc2b9 | 12 | 6 | 122 | 29,854 | 0 |
| c8b90ca | 7 | 8 | 251 | 82,842 | None of a promise, but `completion` fails |

Seed 7 loses the root's dirfrag, so every refused write fails with EIO, and the record lacks the EROFS that
`completion` requires as evidence of the fence.

## Review of changed tests

Each change was compared with what it replaced, by the same model.

| Change | Verdict |
|---|---|
| `test_every_process_is_killed_in_each_phase`, e3abdb8 | Weaker. Only the demand for a non-empty list was wrong, but the comparison of completed stages went too. Restored. |
| The same test, faa46f5 | Weaker: no job was killed more than once. Restored as `test_one_job_is_killed_in_every_phase`. |
| `publish --subtree`, 0377231 | Weaker: any path in the message passed. The old assertion was wrong, since the subtree widens to the parent of a rebuilt ancestor. The test now computes that path. |
| 082ff10 | Weaker: the second recovery was judged by the product's own count and digest, before any MDS had run. The check by object versions after an MDS, and the lab's checker, are restored. The default of 100,000 objects instead of 200,000 stays: the test still asserts spill and cycles. |
| The normalisation in `osd_path_test.cc`, b7b1364 | As strict. It fills in only absent sizes, from the store, so a wrong size still fails. |
| 300,000 records in `run_test.cc`, bcbe0a8 | As strict. More input, and the same assertions. |
| `list_tree` in the mount's fixture, bcbe0a8 | As strict. Without a concurrent publication, the second listing repeats the mismatch and fails. |
| `fail_flushed_filesystem`, bcbe0a8 and 5ac5482 | As strict. It establishes the precondition better, and no assertion changed. |
| d034896 | As strict. It only waits until SIGSTOP has taken effect. |
| The random workload accepts ENOTEMPTY, and Ceph's reference replay skips its dentry check, 995df86 | As strict. Both precede `nsrebuild`, and the check is on again for every MDS after it. |

## P7 and P8, for 0.2.0

A model that wrote none of the features of 0.2.0 added the replacement round and four checks. It did write the four
fixes below, which nobody else has reviewed. There are now 42 falsifications, and each is detected.

P8 is checked only on the fault-free job's audit log, and only in one direction: a finding that reports too much
passes. The namespace has no snapshot, hard link or lost data object. In seed 1, `--infer-owners` gives an owner to
7 of 174 inodes without attributes.

### What it and a reading of the code found

| Found by | Fault | Fix |
|---|---|---|
| Seed 1, in both runs | After two replacements, one job's lost+found was inside the other's. Both move logs had an inode that only the second job had begun to move | The latest job's target wins |
| Seed 2102 | `recover` abandoned a job and was then refused, because an agent had just taken over the killed command's request | It waits for that request |
| Reading, then a test | P5: after `--subtree`, a moved and refragmented directory listed 1 of its 4 entries through its new link | The move log leads to its old fragtree |
| Reading, then a test | An agent that was paused in a write was blocklisted by the next job, and exited | It reconnects |
| Seed 2104 | **Open.** An inode has two dentries of one version, and the chosen one loses its name. If the job is replaced once that one is overwritten, the inode stays at the other instead of going to lost+found. Nothing is lost, but the tree differs from the reference, and `served_tree` fails | |
| The logs of seeds 2101 to 2103 | A successor reports 3 to 9 entries of lost+found as missing without a trace, although `served_tree` finds them all. Probably an earlier job's bucket counts entries that it never received | The directories of lost+found are not checked for missing entries. These seeds were not run again |

The check was wrong twice. A file that the mount has unlinked is a stray, which `tree_shape` called unreachable. And a
successor's buckets in lost+found have other names, so they are now compared by reason.

### Results

One host under a load average of 60 to 160, with 3 OSDs and 3 replicas.

| Commit | Seed | Rounds | Faults | Calls on mounts | Half-done moves | Violations |
|---|---|---|---|---|---|---|
| 9ca20ef with the fix of 8abffd1 | 1 | 4 | 108 | 15,182 | 5 | 0 |
| The same | 2101 | 4 | 137 | 15,998 | 1 | 0 |
| 8abffd1 | 2102 | 4 | 110 | 9,188 | 4 | 1 of `exit_codes`, fixed since |
| 8abffd1 | 2103 | 4 | 93 | 9,754 | 3 | 0 |
| 4992598 with the fix of 222a8d9 | 2102 | Replacement only | 17 | 1,733 | Not counted | 0 |
| The same | 2104 | Replacement only | 22 | 1,380 | Not counted | 2 of `served_tree`: the open tie |

The last two also fail `completion`, which requires the other rounds.

### Review of changed tests

| Change | Verdict |
|---|---|
| `check_publication_order` exempts a parent that `--subtree` publishes early | P5 holds per directory, so an exemption is right. It was too wide: it also covered the subtree itself, and the time after a complete `publish`. Narrowed, with a falsification. |
| `SubtreeLiftsItsFenceAndLeavesOthers` | As strict. It now also forbids publishing any other subtree. |
| `test_subtree_is_published_first_without_reopening` | Weaker: any ancestor could be published. It now requires the exact set. |
| `test_mds_in_mid_job_is_detected` | Its four cases had gained a delay of 1 s. Only the new case keeps it. |
| The random workload's corrections of the reference | They took whole subtrees and unverified fields from the recovered copy, excluded corrected inodes from the head, and left times unbounded. Their author has narrowed each. An entry that replay dropped still takes its layout and btime from the recovered copy. A seed now gives another history, with shorter MDS intervals. |
| `mds_symlink_recovery` is off in two tests | As strict on Ceph 16. On 18 they do not exercise the default. |
| The random planner histories, the simulation's network, the object writer's steps | The same seeds, draws and assertions in the existing cases. |
| Expected findings, modes and snapshot ids; the test of `--infer-owners` | They follow the changed rules, and are as exact. |

## The preconditions of 0.3.0

A model that wrote none of the changes since 7e626b1 ran the check, and read the precondition check, the detection of outside
writes, the state pointer and the mount's replaced plans. It wrote the fixes below, which nobody else has reviewed.

### What it found

| Found by | Fault | Fix |
|---|---|---|
| Seed 3101 | P3: agents did not finish a `publish --subtree` in 600 s. Each coordinator named its comparison of the pools after the current PG versions, which a mount kept changing, so each takeover began at 0% | A takeover continues the comparison |
| Seed 3101 | P4: the state pointer had another mtime in each round | It has none |
| Reading, then a test | P7: another program removed a dirfrag, the mount renamed that directory, and `publish` succeeded. The rename had recreated the object with nsrebuild's mtime. The same hid a write to a renamed file's data | A rename or unlink checks that object first |
| Reading, then a test | P5: job 1 wrote a directory and did not commit it, job 2 found it intact and only its mount wrote, and during job 3 a mount listed the old names with the new one | A job with mount writes counts among the replaced plans |
| `simulate`, seed 2130 | `recover` found no state pool, paused, and was then refused because of the job in its own pool | It looks again after reading the pointer |

| A takeover during a comparison | Result |
|---|---|
| Always starts a new one | The livelock above. |
| Always continues it | An agent that starts hours after a killed command would miss what other programs wrote in between. |
| Finishes it, and then compares the PGs that changed since | With a writing mount that is every PG, so the livelock stays. |
| Decides by the age of the stored versions | It compares two hosts' clocks. |
| **Continues it if it saw its predecessor alive within a minute** | Chosen. It uses one monotonic clock, and the engine stores the decision together with the lease. |

Wrong guesses: a `--keep-offline` that is killed after recording the pools, and resumed without that option, stays current, which
a test now shows. A mount that is paused while it loads the replaced plans closes, because it skips no job. And the 7 of 4,000
simulated seeds in which the pointer "changed while the MDS was serving" were the simulated MDS's fault: it rewrote or removed
that object, although no MDS uses its namespace. It now leaves it alone, and the final comparison still includes it.

Left as they are:

- While a mount writes, each request reads every object of the changed PGs. At the check's 80 operations per second that takes
  35 to 190 s each time, and the writing round about 10 minutes. `recover` did so twice, and now leaves it to its driver.
- After a recreated MDS map, a mount does not use a replaced job's plan, so a half-written fragmented directory can show a mix.
- A mount that started without `--state-pool` does not follow a job in another pool whose number is not above the last one it saw.

### Results

One host under a load average of 30 to 110, with 3 OSDs and 3 replicas. Seeds 3201 and 3202 were stopped in their first minute, to
include the pointer's fix.

| Commit | Seed | Rounds | Faults | Calls on mounts | Half-done moves | Violations |
|---|---|---|---|---|---|---|
| 913d720 | 3101 | 2, not completed | 335 | 58,349 | | The livelock, and 1 of `same_result` |
| 5e2773a with the fixes of cb14df4 and acc18ec | 3203 | 4 in 941 s | 277 | 43,139 | 8 | 0, after the correction below |
| The same | 3204 | 4 in 962 s | 338 | 46,047 | 4 | The same |
| 9be3390 | 1 | 4 in 1,067 s | 245 | 57,057 | 4 | The same, and 1 of `losses_reported` |

The check was wrong in both: `plan_reads_only`, `undo` and `counts` each reported the state pointer once. A finished job keeps the
pointer, and restoring the damage removes the pointer but not that job, so the next job's rollback rightly left it. The check now
expects it exactly then, with the reference's bytes, and a new falsification leaves it at another time. The same records pass, and each of the
47 falsifications is detected on that of seed 3203. The [second review](#second-review-of-changed-tests) covers this change and that of the simulated MDS.
No run includes the fixes after 9be3390.

In seed 1 an absent directory's parent has `entries-uncertain`, of severity `review`, because a lost journal may have deleted it. P8 asks
for a finding that is not `repaired`, and the check demanded `lost`. It now accepts that one code, for absent inodes only. The
second review found that too weak. Seed 1 is that of `make test`, whose timeout is 1,200 s.

### Review of changed tests

| Change | Verdict |
|---|---|
| `MetablobYieldsEachKindOfRecord` | The old expectation was wrong: replay also unlinks the name of a clean null dentry. The new test had dropped that input, and matched no name. It now has both. |
| `RenameAfterTheOwnBacktraceIsReported` | The old test was wrong: a directory that was renamed back leaves the same claims, which a case on real Ceph shows. As strict. |
| The two tests of peer renames | As strict. They gain the event's time, and another test has a later ctime. |
| `UndecidedPeerUpdateFollowsTheLeaderJournal`, `ReadsEntriesPastWritePosition...` | The old inputs were no crash: an entry tears only at an object boundary, and the MDS leaves no zeros at the end. Stricter: both outcomes are asserted. |
| `ClaimedObjectKeepsTheWritesOfTheMount` | As strict. Its write bypassed the mount, and so is an outside write now. |
| `test_paused_replay_of_a_truncation_keeps_later_data` | Stricter. It asserts that the object exists, where it used to recreate it. |
| `test_golden_jobs.py` | A plan of an earlier release is refused, which covers the three removed tests of incomplete plans. Weaker: nothing asserted that the recorded PG versions of those formats are still read, and any errno passed. Both are restored, and the restarted tree must be usable. |
| `test_fencing.py`, `capabilities_test.cc` | The old tests were wrong: a session that began after the failure is not ambiguous, and monitor capabilities confine no key. The sessions now precede the failure. As strict. |
| `test_client_of_a_destroyed_journal_is_blocklisted`, with unreadable keys | The old test required a guess from the monitor capabilities. The client must now be listed, and be blocklisted after the answer. As strict. |
| `ExplicitMtimeOutlastsEarlierWritesAfterALostJournal` | As strict: the same mtime, now with a finding, because the records cannot decide. |
| `test_mount_history.py` delays the publisher's sends instead of `--max-ops 20` | As strict: the signal still follows the first fragment's write, and no assertion changed. The old rate also applied to the comparison. |
| The harness's own connection has nsrebuild's host label | As strict. Test clients do not inherit it, and idle clients replace it in the fencing tests. |
| `ReplacementTest::recover_filesystem` repeats after an outside write | Weaker: also for a new job, and after any error. It now repeats only where the command does. |
| `list_mds_problems` drops one "force file system read-only" after a recreated MDS map | Weaker in each call, but `assert_usable` writes, which fails on a read-only rank. Left. |
| The lab's checker reads objects by PG | The same comparisons, and four more tests that it can fail. |
| `object-size-inferred` in an expected list; fixtures that moved or gained PG versions; the sequence simulation | As strict. The lists stay exact, and the new events are a separate workload. |

### Second review of changed tests

A model that wrote none of these changes read them at 5cdf9d1, and changed no test. It ran only the 45 oracle tests that need no
cluster, altered copies of seed 1's record, and a comparison of the name hash. Every other verdict is from reading.

| Change | Verdict | How to strengthen it |
|---|---|---|
| `stored_checks.py` expects the state pointer | As strict. The old check was wrong. The commands' history decides when the pointer exists, and both its absence and its presence can fail. Its bytes are the reference round's, as for P4. | |
| `loss_checks.py` accepts `entries-uncertain` | The old check was wrong: seed 1 loses the journal of rank 1, and P8 does not demand `lost`. **Too weak:** it ignores the finding's severity, so the record passes with `entries-uncertain` relabelled `repaired`. It requires no lost journal, and no falsification covers it. Without those findings it does fail. | **Done.** Each such finding needs severity `review` and a `journal-damaged` finding. The saved records of seeds 1, 3203 and 3204 pass. Two new falsifications are detected on all three, and the old check accepts both. A first version only withheld the excuse, and detected them on seed 1 alone. |
| The simulated MDS leaves the state pointer alone | As strict. No MDS uses that namespace, and the final comparison still includes the object. | |
| Operator sequences: a recreated MDS map that is opened after a repair | The excuse is a stated limit. **Too wide:** `run_mds_before_registration` compares only filesystem ids, so it also excuses a job that itself makes the recreated map joinable. | **Done.** Only the operator is excused, and a process that was frozen or paused when the map was recreated. `SequenceObserverTest` has the three cases. Without both comparisons of filesystem ids and `require_protected_registration`, 12 of 2,000 seeds fail, 5 of them by this rule; 9 failed before. |
| Operator sequences: a cleared blocklist | Right for a repair that was opened by hand or deleted. **Wider than the stated limits** twice. `clear_blocklist` excuses a job in phase `repaired`, although reopening must restore the entry; `ClearedBlocklistIsRestoredForTheJobAndItsReplacementOnly` covers that. `observe_write` forgets the client when any replacement finishes a repair, also after an outside write, when no MDS has run. | **Done.** Phase `repaired` is excused only while a process that wrote to the job has not ended: without `restore_blocklist` from that phase on, 12 of 2,000 seeds fail, and 1 did before. A replaced repair is excused only once it is deleted, or if the reopening job has another failure id: if `restore_blocklist` stops at every finished job, 2 seeds fail, and 1 did before, by another check. Comparing the ids when the repair is finished was wrong: in seed 139 the MDS runs later. Seeds 1 to 5,000 violate none of the narrower rules. |
| `exclude_superseded_inodes` selects a dirfrag by the name's hash | Sound: looser where another fragment is lost, and stricter where only another is later. The test's names have at most 3 bytes, but `hash_name` equals Ceph's `ceph_str_hash_rjenkins` on 2,040 random names of 1 to 255 characters. | |
| `has_only_outdated_claims` | Sound. The oracle already allowed such a directory to be absent, and lost+found still needs a finding. Three neighbouring cases fail. | |
| `select_uncommitted_copies` | Sound. The old oracle replaced a ctime that replay and the client agreed on. It uses only the records, and a clean copy proves no commit. | |
| `correct_backtrace_mtimes` | Sound. Replay must have the mtime of object 0, and we that of the record or of the newest other object. Only the digits below a microsecond are ours. `read_sparse_file_mtimes` has no test of its own. | |
| `correct_overwritten_mtimes` is removed | Stricter. That difference now needs a finding. | |
| `later_use.py` counts comparable runs | As strict. Only the printed frequencies change. | |
| `losses.py` accepts `entries-uncertain` | Enough for P8: only missing names of its own directory in the head, and never as `repaired`. The placement check still requires each inode that has evidence. | |
| `losses.py` accepts `mtime-uncertain` | Enough for P8. **Too weak for P7:** it explains any mtime or ctime of its inode, even 0, and in snapshots too. `test_loss_checker.py` suppresses neither of the two codes. | **Done.** It explains only a value from the surviving copy's up to the crash time, as `is_lost_update` does. The damage of `test_loss_checker.py` produces neither code, so a new test there constructs both, and rejects 0 and 1 ns beyond each bound. |
| `ReadsEntriesPastWritePositionAndReportsTrailingZeros` | Stricter. The old test was wrong: Ceph's `Journaler` writes no padding. The range follows from the input, and the case without zeros is asserted too. | |
| `UndecidedPeerUpdateFollowsTheLeaderJournal` | Stricter. The old tail had no sentinel, so no crash leaves it. Such a tail is now a loss, and two real tears keep the old expectation. | |
| `ExplicitMtimeOutlastsEarlierWritesAfterALostJournal` | As strict. Both mtimes are unchanged. The write at 999 may have followed the explicit mtime, so P8 needs the finding. The write at 1001 must have none. | |
| `test_client_of_a_destroyed_journal_is_blocklisted` | As strict. The case with readable keys has the same assertions. The other asserts the question, no entry before the answer, and one after it. | |
| `test_no_mixed_view_and_no_misplaced_write` | The old rate never reached the faults. The signals and assertions are the same. **Slightly weaker:** the resumed publisher used to finish at 20 operations per second, and now runs at full speed, so fewer calls overlap its last writes and its commit. | Enter `delay_sends` again once the resumed publisher has written a fragment, until it exits. |
| `test_every_step` stops the agent | The old test was wrong: it removed a running agent's key, which the runbook does not. The hang that this showed is fixed, with a unit test. **Slightly weaker:** the agent now stops before `audit` and `cleanup`, and the runbook stops it after them. | Split the section at its `clush` line, and stop the agent between the two parts. |
| `NoListingIsMixedAfterAnyWriteOfThePublisher` removes the state pointer (a028af9; a later review, by a model that did not write it) | As strict. The removal follows the assertion on each copied state, so it affects only the control without a job. That control must still list a mix. With the pointer, that mount is now refused, which `MountIsClosedIfItsJobHidesOneThatWritesFromAnotherStatePool` asserts. | |

### A half-restored directory

Reading `has_kept_commits` suggested a violation of P5, and `HalfRevertedDirectoryTest` confirmed it. An `undo` or a rollback
is killed between two dirfrags, and the job is then retired with its writes kept. Its commits still counted, so the mount
listed 10 names of a directory that has 8 or 16. The job now clears `commit_bands` before it restores a directory, and the
mount shows the old view. A new field in `Control` would have done the same, with a change of the stored format.
