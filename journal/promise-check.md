# The independent promise check

A model that wrote none of the product listed its promises, wrote `tests/promises`, and ran it.
[Testing](../docs/testing.md#the-promise-check) has the command. [Rounds](#rounds) and [Checks](#checks) describe the present check, which has
32 checks. One section is about 0.2.0 and [one about 0.4.0](#backups-devices-and-the-order-of-p6-for-040); the rest is about 0.1.0, which had 23.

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
| Seed 2104 | An inode has two dentries of one version, and the chosen one loses its name. If the job is replaced once that one is overwritten, the inode stays at the other instead of going to lost+found. Nothing is lost, but the tree differs from the reference, and `served_tree` fails | [The move lists its tied sources](bug-tied-dentries.md) |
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
| The same | 2104 | Replacement only | 22 | 1,380 | Not counted | 2 of `served_tree`: that tie |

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

## Checks that had been weakened

| Change | Verdict |
|---|---|
| P8 accepted `entries-uncertain` for an absent inode | The severity is right: a directory that the lost journal deleted leaves the same evidence. But one finding at the nearest ancestor, of that code or of any loss, excused any number of absent inodes, even with surviving records. `absent_inodes` now excuses no inode with a dentry, object, backtrace entry or journal record, and requires the directory's finding to count the others. Only a directory that has lost both its dentry and its dirfrags has no count. It has six falsifications, three of them new. The fault-free rounds of seeds 1, 2, 3 and 7 pass; three of them lack one inode each. |
| P5's order exempts the ancestors and move ends of a subtree request | Right. Each moved inode must have one name in the mount, so those views change with the subtree, ahead of the directories below them. The check derives the set from the pools' bytes. The exemption holds only from the request's start, only outside the subtree, and only for the order of ancestors: both ends of a move must still change together. Three falsifications cover its bounds. |
| The simulation's P4 omits `state_pointer`, and here it may outlive `undo` | Right. It is job state in its own RADOS namespace, which no MDS reads, and it records whether the job has ended, so it depends on the last fault by design. This check still compares its bytes, and accepts it after a rollback only while a finished job exists, with a falsification. |
| `operator-sequence` replayed no journal once the interlock was removed | Closed: see [the simulation](sequence-simulation.md). |
| `CatchesUnguardedPublication` uses directed cases | Right, and stricter. Only 2 of 500 random seeds caught the defect, so any change of timing could make that none. Each directed seed must catch it, and the same cases must pass without it. The 500 seeds still run on the product. |
| `test_publisher_wakes_after_undo` met the blocklist, and so no longer reached the version guard | Closed. A second case clears the blocklist before the publisher wakes. |

## Backups, devices and the order of P6, for 0.4.0

A model that wrote none of the product compared the check with the promises of 0.4.0.

| Promise | Before | Now |
|---|---|---|
| P4 holds for every scan path | Every job used the devices, and the test asserted that one had | The reference job must read devices. The stepwise job must not, and must give the same bytes |
| The check of P6's order can fail | A recorded exit code was edited, which says nothing about the observer. `audit` ran before a write only if the command, and not an agent, made that write | The stepwise job always stops there, and a dump shows that no dirfrag or data object has changed yet. The check twice violates P6 on the cluster, and those observations must be reported |
| `backup` and `restore-attributes` | Not covered | The backup workload |

The first violation creates a planned dirfrag before the plan is sealed. The second empties the job's runs while the publisher is stopped before its first write.
A build with such a defect would be better evidence, but publishers read the plan and the audit log from the same seal, so no small change produces one.

A backup is no snapshot, so the expected value of a lost attribute is a set: the last value that was acknowledged before the successful command started, and each
that overlaps it. No owner or xattr value is used twice. One file changes between the backups, which shows the use of an older or an interrupted one.
The workload does not compare mtimes or ACLs, and uses no listing, inference or export. `tests/e2e/test_restore_*.py` cover those.

### Splitting the test

One test ran four rounds, and took 750 to 880 s of its 1,200 s in CI. Each round now has its own cluster and reference job. Rounds 3 and 4 first finish a job,
as round 2 would have.

| Option | Result |
|---|---|
| A generator for each round, seeded by its index | Simpler, but another workload: no command failed while reopening, and three faults of `publish --subtree` were never reached |
| One generator, which skips the bits of the earlier rounds | Chosen. The test has three constants for that. If one becomes outdated, only its round's choices change |

### What it found

The first option killed every process at the first write of the writing round. That round then did not end in 650 s, nor in 590 s in a second run.
The check for outside writes made a checkpoint only after each listing page. At `--max-ops 80` and two threads, a PG of 600 objects takes 15 s, and
each process fails every 8 s on average, so most attempts were lost. One comparison of 5,361 objects took 111 s and the next 277 s. No answer was wrong, but a failure
lost more than the documented 7 s.

The check was wrong three times. Seed 41 loses the root's dirfrag, so no mount could list any old view before the first job, and the check called 4,947 correct reads mixed.
Such a directory's old view is now its stored dentries, and the same record has no violation. It took a job's first `status` for the time of its scan, and so expected the state pointer in a scan that preceded it. And it waited
for `ceph tell ... flush journal` from an MDS that it had killed.

### Later changes of the check

Each was reviewed by a model that did not write it.

| Commit | Change | Why |
|---|---|---|
| b2a09ab9 | A directory that no path leads to has its stored dentries as its old view | Seed 41, above |
| 0384d547 | A cut-off ends even if its target has restarted | A later process with the same id stayed cut off |
| b647899c | A subtree that removes a directory's second dentry may also switch that directory and its ancestors | Seed 42 reported one such switch as out of order. Every view was whole, and the same record now has no violation |

### Results for 0.4.0

Measured on real Ceph: one 32-core host under a load average of 60 to 190, with 3 OSDs, 3 replicas and 2 ranks, and a new cluster for each row. The backup workload had `--fails-mds`.
97cdec50 is the frozen product. 627c1130 has one later change, to the order in which `restore-attributes` sends a batch, so only that workload was repeated.

| Product | Ceph | Workload | Seed | Rounds | Seconds | Faults | Client calls | Violations |
|---|---|---|---|---|---|---|---|---|
| 97cdec50 | 16.2.15 | Recovery | 4016 | 5 | 802 | 241 | 26,737 | 0 |
| 97cdec50 | 18.2.7 | Recovery | 4018 | 6 | 1,128 | 353 | 40,687 | 0 |
| 97cdec50 | 16.2.15 | Backup | 4116 | 5 | 247 | 72 | 1,630 | 0 |
| 97cdec50 | 18.2.7 | Backup | 4118 | 4 | 204 | 80 | 931 | 2 of `change_log`, below |
| 627c1130 | 16.2.15 | Backup | 4216 | 4 | 198 | 56 | 1,315 | 0 |
| 627c1130 | 18.2.7 | Backup | 4218 | 2 | 160 | 63 | 542 | 0 |

All 15 jobs that `status` showed in the recovery rounds had read devices.

In seed 4118, two symlinks have two applied records each, and the right attributes. A command was suspended between its changes and the log of their outcomes.
These symlinks belonged to root, as they do after a repair, so the next command could not see that change, and logged one that changed nothing. The first then woke and stored its outcome.
Both records are true, and the manual does not promise a single one. The check now allows further records whose planned values all equal their prior ones, and that record then has no violation. A second record that changes a value is still one.

The five tests of `make test` took 275 to 343, 177 to 211, 178 to 190, 121 to 171 and 37 to 77 s in three runs on Ceph 16, and at most 353 s in one run on Ceph 18.

### Review of changed tests

| Change | Verdict |
|---|---|
| `test_device_reader.py` uses `wpq` on Ceph 18, 0a1ccd81 | As strict. It changes only the OSD's scheduling of backfill. The scans, faults and assertions are the same |
| `test_replica_copies.py` waits for peering, 7a63d3ff and 5783d962 | As strict. The wait precedes the product's run, and no assertion changed |
| `stop_unflushed` syncs before it reads the tree, 362573c1 | As strict. A sync writes the journal and no dirfrag, and one already followed |
| The kill tests of `test_restore_interruption.py` | Unchanged since c66abe7f added them. Each asserts that the command has stopped at its log line before it is killed |
| `test_reused_pool.py` waits for a later second, 954df13e | The same assertions. It no longer meets, by chance, a filesystem that is replaced within the second of its last write |
| `test_preflight.py` delays one OSD, 760899ec | The same assertions, on a larger slowdown. It does not test the threshold |
| `flow_control_test.cc` allows 50 and 10,000 samples instead of 20 and 1,000, dc28145d | As strict. The new window needs 42 and about 8,200, and the old one needed 7 and 254 |
| `EveryDecodedObjectCountsForTheRateLimit` was deleted, dc28145d | Weaker. Restored, with an exact count |
| The harness waits for peering, ceph-mgr and a later second, 3438b033; pidfd, 3ae405f0; two setup timeouts, 40882f8e | As strict. Only preconditions changed. No test now mounts within the second of `fs fail` |
| The check waits for a killed daemon's exit before it restarts it, f4c584b0 | As strict. The faults and assertions are the same |

## Hard links, snapshots and strays

The checks of stored bytes model only the generated namespace. Teaching them snapshots would have repeated the feature workload's oracle, so `test_promises_after_crash.py` joins the two.
A stock MDS writes the filesystem on three replicas, and crashes. After the damage, each round interrupts a publication, replaces that job and completes its successor, while commands, agents and OSDs fail.
Every job must store the reference's bytes and audit log, and the oracle compares the last one's head and snapshots with the history. No mount runs in these rounds, since the clients' checks do not model hard links.

## Rounds

| Round | Steps |
|---|---|
| Reference | A mount lists every damaged directory. One process recovers from the devices and undoes, with no fault. Before round 1, it does so with `--infer-owners` too. |
| Stepwise | Before round 1, a job that scans through librados stops before its seal and before its first write. The check violates P6 at both stops. An agent finishes the job. |
| Repair | Two mounts read during `recover --keep-offline`, which two operators sometimes start, and during `undo`. |
| Writing | One mount reads and one writes during `plan`, `publish --subtree` and `recover`. A second writer replaces a paused one. A stock MDS then serves the tree. |
| Partial | Publication is interrupted, and rolled back by `undo` or `plan --restart`. |
| Replacement | A writing mount is paused in a transaction, and `plan --restart` in its replay. A second one is killed. The next job is killed between the two writes of a move, and an MDS starts. A third job repairs the rest, the paused processes wake, and `cleanup` is killed and repeated. A stock MDS then serves the tree. |
| Backup | A workload of its own. A stock client changes owners, modes and xattrs on two ranks during two backups, and a third backup stays suspended. Two dirfrags and both journals are lost. After `recover`, the client renames lost files and changes others during `restore-attributes`. With `--fails-mds`, MDS daemons fail too. |

Each command is killed, paused, cut off or interrupted at a random phase. Some stay paused until the job is undone or
an MDS has run. Agents, mounts and OSDs fail at random times.

## Checks

| Promise | Check | Evidence |
|---|---|---|
| P1: every surviving inode is at its newest location or in lost+found, and no data is dropped | `reachability`, `data_kept` | The pools' bytes, decoded by the check |
| P2: no cycle, no second primary dentry | `tree_shape` | The same |
| P3: a failure loses at most the work since a checkpoint, and nothing is counted twice | `checkpoints`, `takeover`, `counts` | `status` each second; the check's own counts |
| P4: the same bytes, whatever the agents and faults | `same_result` | Every object's data, xattrs, omap and mtime |
| P5: the old or the repaired view, never a mix; damaged subtrees refuse writes | `atomic_views`, `publication_order`, `fence_before_plan` | Each system call on the mounts |
| P6: the audit log is complete and durable before the first write | `audit_order`, `audit_coverage` | `audit` just before a write, and as soon as an object changes |
| P4: the reference job reads the devices, and the stepwise job does not | `device_scan` | The counter of `status` |
| P7: surviving attributes stay, also across replaced jobs | `surviving_attributes`, `data_kept`, `tree_shape` | The pools' bytes |
| P7: acknowledged writes reach the MDS, and refused ones do not | `served_tree` | A stock client's walk |
| P7: a process that wakes late writes nothing | `late_processes` | Every object's version |
| P7: `cleanup` refuses a required job, and can be repeated | `refusals`, `cleanup` | Exit codes; the state pool's objects |
| P8: each changed or lost+found inode has a finding of that severity at its path | `losses_reported` | The pools' bytes before the damage; `audit` |
| P8: an absent inode has no surviving record, and a finding of its directory counts it | `absent_inodes` | The same |
| P8: no guess gives a user another user's files | `no_exposure`, `inferred_owners` | The pools' bytes |
| P7, P8: lost attributes and names return from the newest complete backup, and no change by a user is reversed | `restored_tree` | A stock client's calls and walks |
| Each restored inode has one record in the change log | `change_log` | `--show-log` |
| Only a successful `backup` is complete, and `--keep` spares the newest | `backup_list` | Exit codes; `--list` |
| A mount serves intact paths, and takes writes in published subtrees | `availability` | Each system call |
| The scrub is clean, no inode number is reused, and `rm -r` works | `usability` | A stock MDS and client |
| `plan` writes nothing; `undo` and `--restart` restore every byte | `plan_reads_only`, `undo` | The pools' bytes |
| Commands are refused, pause and fail only as documented | `refusals`, `pauses`, `exit_codes`, `completion` | Exit codes |
