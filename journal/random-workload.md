# Judging a recovery by an MDS that has defects of its own

## Problem

The random workload had one pool, the default layout and no snapshots, and compared no times. It checked where each
inode went after damage, but not whether losses were reported. `recover` could remove a file from a snapshot, or call a
loss "repaired", while 100 seeds passed.

## The reference is not always right

The first step was a control: replay the same crash twice, without nsrebuild, and run the same later operations on both
copies. Directly after replay, 8 of 8 pairs agreed. After later use only 2 of 8 did, and 3 of 8 had scrub errors.
[testing.md](../docs/testing.md) lists the causes.

| Option | Result |
|---|---|
| Avoid the operations | They are hard links, renames across ranks and open files under snapshots: the subject of the test. |
| Repeat a run that differs | It would hide a fault of nsrebuild that depends on timing. Not used. |
| Shrink both copies to one rank, and restart them | Tried on two seeds. It removed a wrong `.snap` listing, which a restart alone also does, and not a dropped snapshot dentry. |
| **Correct the reference from the crashed cluster's records** | Chosen. A value of the recovered copy is accepted only if the oracle's own decoder finds it in a dentry, old inode or clone. After later use, a snapshot may also equal what it held when it was taken. |

The first corrections took whole entries and subtrees from the recovered copy after checking one record. A review
pointed out that this made our output the expected value. They now take single fields.

If Ceph crashes or hangs on the reference copy, the seed draws another history. nsrebuild has not run by then.

## The loss checker

"A finding at or above the path" alone is too weak: `journal-damaged`, or one `attributes-lost` at the root, would
explain everything. So each code explains only some kinds of difference, at its own inode, directory or snapshot. Trees
are compared by dentry and inode, so that a moved directory is one difference. For the kinds that leave no trace, the
oracle decodes the cluster before and after the damage, and checks that the record in question was lost and that the
result equals what survives.

## Wrong guesses

- Garbage mtimes were blamed on `utime` of python3-cephfs, and replaced twice. They come from a `truncate` that extends a file.
- The MDS's file recovery was expected not to copy the inode for snapshots. In 7 of 7 open files it did.
- A count that equals the directory's is no proof that it is current. The checker also compares its mtime.

## What it found in nsrebuild

| Fault | Seen |
|---|---|
| The object info of a truncated clone could not be decoded, and `recover` failed | without damage |
| An open file's probed size, and a pinned directory's later mtime, showed in older snapshots | without damage |
| A second recovery rewrote the first leaf of a split directory, and strays that the MDS had emptied | without damage |
| A lost object that left a whiteout made a live file count as deleted | with damage |
| One lost leaf of a fragmented directory removed snapshot entries with no finding | with damage |
| Entries of a lost journal were not reported, although another rank's `dirstat` counted them | with damage |
| A file in a RADOS namespace that lost all its objects had no finding | with damage |
| A registered rank's strays fell behind their backtraces; Ceph 18 refused the advised `add_data_pool` | with a recreated MDS map |

## Cost

The MDS tick is 0.1 s and the beacon 0.25 s, so that a failover takes about 0.5 s. Stalls of 12 to 60 s remained, near
the intervals of a client's cap renewal and of the freeze timeout, so both were shortened; that was not measured by itself.
Four OSD starts take 3 to 4 s each. The short tick probably makes the abort of a stopping rank more frequent.

## Runs

Each seed ran once, on a shared 32-core host with a load average of 50 to 140, where most took 80 to 190 s. The batches
were stopped early, so they cover only a part of their ranges. The goal of 200 seeds on Ceph 16 and 50 on Ceph 18 without
a failure was not reached. About 100 earlier seeds, run while the product and the test were being written, mostly failed.

| Ceph | Seeds from | Programs | Tests | Passed | Failed | Interrupted |
|---|---|---|---|---|---|---|
| 16.2.15 | 10000:10040 | ec559c8 | ec559c8 | 27 | 13 | 0 |
| 16.2.15 | 10040:10200 | 4c53c6f | 4c53c6f | 28 | 14 | 0 |
| 16.2.15 | 10200:10340 | 7aa423d | 05f452c | 27 | 11 | 0 |
| 16.2.15 | 10400:10560 | 3a940cf | 3a940cf | 42 | 8 | 1 |
| 18.2.7 | 20000:20050 | 26e321e and 2cfe53c | 4c53c6f | 16 | 3 | 0 |
| 18.2.7 | 20050:20090 | 26e321e and 2cfe53c | 05f452c | 26 | 8 | 0 |

These batches also found the following, whose fixes no batch has confirmed on the same seeds: a directory that was
renamed back returned to the other name when the leader's journal was lost (10210); a purged file returned without
damage (10001); a journaled hard link to a lost inode had no finding (10057); two primary snapshot dentries overlapped
(10025); a striped file ignored the layout in its snapshot dentry (406).

## Failures that 0.2.0 left open

| Failure | Seeds | What is known |
|---|---|---|
| Without damage, a snapshot differs from replay | 10423, 10242, 20050, 20075, 20084 | In 10242 a stray that a snapshot links is gone, as the MDS also does by itself. In 10423 whole directories differ. Not diagnosed. |
| After later use, a snapshot lacks an entry or has other times or contents | 10003, 10004, 10067, 10201, 10229, 10407, 10416, 10417 | The control showed such differences between two stock copies. It is not shown that these are of that kind. |
| A second recovery writes dirfrags | 10032, 10215, 10231, 10232, 10410 | One cause is fixed. Leaving a stray directory's counts pending was reverted, since it gave wrong counts in the simulation. These are not diagnosed. |
| A snapshot lacks a restored dentry, with no finding | 10061 | Not diagnosed. |
| Without damage, `entries-missing` and `snapshot-incomplete` | 10011 | A purged directory with a stale dentry goes to lost+found. |
| A flush, request or failover never ends on the recovered copy | 10062, 10226, 20055, 20070 | Reference copies hang too. Not diagnosed. |
| With damage, a file without a backtrace has wrong contents | 10425, 10453 | They resemble 406, whose fix that build lacked. |
| With damage, a file's layout differs with no finding | 10434 | Not diagnosed. |

## Review of the model-based later-use check

A second stock replay failed the former check on 4 of 76 seeds, so 79c773c replaced it and added corrections. A model that
had not written that commit reviewed it with two questions: is each part as strict as what it replaces, and does an
expected value come from our output? `test_workload_oracle.py` and `test_loss_checker.py` test most of the changes.

### Later use

| Part | Result | Change |
|---|---|---|
| The model of the calls | Sound, and stricter than a comparison with one stock run: it also predicts each errno. | None |
| The model starts from the recovered tree | That is our output, read after a second recovery that nothing compared with the reference. | It starts from the views that the check without damage has compared. |
| The stock control | **Weaker.** The former check repeated the calls. This one repeated only the seed, and one different listing changes all later choices. In seed 41073 the recovered copy unlinked a file that the controls wrote, and an MDS defect counted as ours: 6 of 6 runs against 0 of 5. It could as well excuse a fault by chance. | Each run repeats the first run's calls, reads included, since they fill the caches. On the same image the first control then had the defect. |
| A problem counts only if all 6 runs have it | **Weaker.** A fault in 5 of 6 runs and no control passed, and the first run without it ended the search. | It counts if 3 of 5 repeats have it and none of 6 controls. At equal rates on both copies that has a probability below 3%. |
| A control excuses a problem with the same path and field | Weaker: any wrong size excused any other, and any crash in the same step any other crash. | The values, or the failed assertion, must be equal. |
| A control ran only after a problem | The two copies' rates could not be compared, and a rare fault of ours was invisible. The control was also judged against our tree. | One control always runs. For the rates, each copy is judged against its own start. |
| Every time after the start is "new" | It accepted the year 2100, as did the former check. | The range ends now. |
| Stored snapshot records | Sound and deterministic. But any violation of the reference at a path excused every other rule there. | The rule must be the same. Paths that the stock MDS has discarded stay excluded, since it gives no reference for them. |

Did attributing a problem to Ceph, in 38 of 136 seeds, hide a fault of ours? Those runs kept no rates, and their controls
ran other calls, so they cannot say. With the changes, the first later use of 21 runs on Ceph 16.2.15 had a problem on both copies in 2, only
on the stock copy in 4, and only on the recovered copy in none. That shows no excess, but is too few to exclude a rare fault. Each
seed's result has these values for a larger batch.

### Corrections

| Correction | Expected value from | Result |
|---|---|---|
| `get_reported_times` | the records | Sound. |
| `correct_probed_sizes`, with the mtime | the records and objects | Sound. Later use no longer masks these inodes, which is stricter. |
| `correct_rolled_back_ctimes` | the committed records | Sound. It does not read the recovered copy. |
| `correct_omitted_hard_links` | replay's entry, a remote dentry and `nlink` | Sound. Our tree only proposes the path. |
| `correct_snapshot_names` | **our listing**, for the inode number in `_name_inode` | The name is now built from the reference. |
| `find_split_mtime` | a journaled fnode | Sound. |
| `exclude_superseded_inodes` | the records | Weak: a surviving dirfrag proved the absence of a name whose own dirfrag the damage had deleted. It now needs all dirfrags, and no corrupt dentry. |
| `is_source_of_lost_rollback` | a peer's record and a null dentry | Sound. |
| `is_time_of_lost_rollback` | **our time**, if before the crash | It must now be a recorded time. |
| `is_lost_object`, in a RADOS namespace | the objects | Sound: the lost backtrace was in no data object. |
| `correct_snapshots` (older) | **our entry**, for the type, layout, btime and symlink target of an added entry | The first two must equal the record. The others come from the reference if any of its views has the inode; otherwise they stay unchecked. |
| `correct_reintegration_times` (older) | **our time**, without an upper bound, in any directory with a hard link | It needs a link to a stray, and a time that is recorded or lies in the run. |

### False findings

`snapshot-uncertain` no longer explains a difference of an entry. `snapshot-incomplete` and `snapshot-restored` still explain
any in their snapshot, since they say so to the operator.

"A `lost` finding must match a difference" failed all of its first 6 runs. Most of those findings were true: a destroyed dirfrag, journal
or object held nothing that the final tree needs, which only the oracle can know. So a finding may instead name a record that
the damage destroyed. Two accepted kinds are false alarms all the same, and belong with those of severity `review`:
`snapshot-entries-lost` for each directory that has no dirfrag once any journal is damaged, and `link-count` when nlink is raised.

## Crash images

A kept directory could not move: ceph.conf has its path, and the monitor map its port. Restarting one reached another
cluster on that port, because librados does not compare the configured fsid. It overwrites the option on connecting, so the
first attempt at a comparison always passed. The lab now reads it beforehand, and injects a monitor map with a free port.
Images of 0.46 to 0.81 MB were measured. They hold the generator's state, so the damage repeats too.

## What `make test` runs

| Option | Result |
|---|---|
| Seeds with all checks | The instant of the crash varies, and later use takes up to 12 runs. |
| Fixed operations, a quiescent crash, random damage | The damage is drawn per object, so one late split changes all of it. Its first run also found a fault (below). |
| **The same with fixed damage, and no later use** | Chosen. The check of the stored snapshot records stands in for later use. All 12 runs on Ceph 16 and 6 on Ceph 18 passed; each takes 60 to 110 s under a load average near 80. |

## Four failures that were seen once

Each was run again from its seed on Ceph 16.2.15.

| Seed | Recurred | Verdict |
|---|---|---|
| 41103: an unlinked file returns without damage | 2 of 3 | Ours. The MDS left the file's backtrace object behind, and an old journal entry still linked it. A newer dirfrag that lacks a name overruled a claim of only a journal, or of only a backtrace, but not one of both. It now does: see [inference-limits.md](inference-limits.md). |
| 41073: a snapshot's file changes in later use | 1 of 2, with its nlink and ctime | The stock MDS's: a control with the same calls has it. |
| 41046: a directory is not at its newest claim | 1 of 2 before the correction | The oracle's. A peer's record of the rename has the replica's version, 383, below the source's 387. That destination is now accepted if replay has the inode there. |
| 41039: a file in `links-lost` has other contents | 0 of 4, and 0 of 1 on Ceph 18 | None. |

Twelve other seeds, and the first runs of the fixed histories, found these:

| Seen | Verdict |
|---|---|
| After the loss of a journal and a dirfrag, a deleted file returns as `dentry-restored` | Ours. An import had journaled a newer null dentry, which was ignored because it was clean. It now cancels older claims. |
| 41211: without damage, a renamed file's `oldest_snap` is unset where replay has 4 | Ours. Two ranks journaled the same version of the inode. The record with the lower `oldest_snap` now wins. |
| 41204, 41208: `snapshot-incomplete` for an intact snapshot | Ours. A realm also has the snapshots that precede its directory (41208) or its move (41204). That was ignored after a journal loss, and for a directory whose parent is in the snapshot. A lost entry may have had its dentry, so such a snapshot is now uncertain. |
| 41046: `entries-missing` for a directory whose counted entries are all known | Ours. The image passes since uncertain counts are `entries-uncertain`, as does that of 41211. |
| 41204: with damage, an open file keeps the mtime that its client had set, and replay has that of an earlier write | The stock MDS's. The reference now gets the recorded mtime. |
| 41208: `entries-missing` from an outdated count of a lost dirfrag | The oracle's: the evidence cannot decide. |
| 41211: replay has a directory's mtime from before an acknowledged unlink | The stock MDS's. The reference now gets the journaled fnode's mtime, if a committed request set it. |

## Review of the later corrections

Another model, which wrote none of them, reviewed the oracle's changes after 79c773c with the same questions.

| Part | Expected value from | Result |
|---|---|---|
| `find_committed_mtime` | a journaled fnode, and an inode that a committed request changed at the same nanosecond | Sound. It had no test; one now shows that a rolled-back request, or either record alone, is not accepted. |
| `correct_overwritten_mtimes` | the inode's record | Sound. It applies only with damage, to an open file whose ctime is later than replay's mtime. |
| A peer's destination in `list_placement_problems` | replay, and the peer's record | Sound. |
| `correct_reintegration_times`, `mask_new_values`, `correct_snapshots`, `is_time_of_lost_rollback`, `exclude_superseded_inodes` | the records, or the time of the run | Each is narrower than before. The btime and target of an entry that no view of the reference has are still ours. |
| `judge_later_use` | stock copies with the same calls | Sound. A fault of ours that shows in fewer than 4 of 6 runs passes; the rates in each seed's result are the only check of those. |
| `mtime-uncertain`, `entries-uncertain` | | Each explains only its own fields or directory. No check finds a needless finding of severity `review`. |
| `snapshot-entry-inferred` | | **Weak:** at a snapshot's directory it explained the loss of the whole snapshot. It now explains only entries. |
| A `lost` finding for an inode that has returned | | **Weak:** lost+found is in no expected view, so any finding on its directories was true, such as the false `entries-missing` of 0.2.0. The inode must now have had a record before the damage. |
| `journal-damaged`, `dentry-corrupt` | the objects | **Weak:** damage to any rank or directory proved them. It must now be their own. |
| `snapshot-lost`, `snapshot-incomplete` | the records | Lenient, and left: any destroyed snapshot name proves the first, and any true loss of an inode in the snapshot the second. |

`test_loss_checker.py` has a false finding for each of the three changes. On four saved images (41046, 41204, 41208, 41211) they raise no new alarm.

## A batch of 250 seeds

200 new seeds ran on Ceph 16 and 50 on Ceph 18, each once, on 13 hosts of 8 cores. That took 8 minutes, except for one seed
whose controls took 18. The programs were those of 920c894 with the new source layout. 33 and 9 seeds failed, and 5 histories
were drawn again because Ceph itself had failed. The oracle was stricter than in the earlier batches: a `lost` finding had to be true.

| Verdict | Seeds | Cause |
|---|---|---|
| Ours: a cycle in a snapshot | 50178 | A directory that was moved into a damaged directory was inferred into an earlier snapshot, below its own descendant. libcephfs overflowed its stack |
| Ours: two primary snapshot dentries | 60033 | A file that counted as intact lost its snapshot references, and a later finding rebuilt one |
| Ours: no `old_inode` where replay stores one | 60030, 60035 | An open file with its own realm, and a directory with repaired statistics. A later rename and failover then altered the snapshot |
| Ours: a directory's older times | 50136 | Two clean replicas tied in version, and the higher rank won |
| Ours: no `mtime-uncertain` | 50043, 50077, 50127, 60014 | The new rule for closed files ignored an object older than the ctime, silently |
| Ours: a false `lost` finding about a snapshot | 50011, 50032, 50035, 50065, 50074, 50085, 50135, 50137, 50151 | Damage to which no dentry of the snapshot leads; a dirfrag that was never stored; a removal's id taken for a snapshot |
| Ours: a false `entries-missing` | 50065, 50093, 50122, 60027 | A rename out of the directory whose source record was lost |
| The stock MDS's: file recovery replaces the client's mtime | 50001, 50024, 50040, 50046, 50052, 50059, 50066, 50093, 50097, 50106, 50123, 50149, 50179, 50184, 60009, 60010, 60015, 60017, 60030 | By the client's history and the crashed records, with no second replay. All but 50059 look like the four seeds above to the evidence, and now have the finding too |
| The stock MDS's: later use alters a snapshot | 50013, 50123 | Each recurred on a stock copy once that copy could be compared. These images still fail `later_use` |
| The oracle's | 50006, 50165, 50097, 50082 | A directory with no record of its own may be in lost+found; a sibling fragment's loss does not excuse an absence; a committed copy was taken for a prepared one |

Counting each seed once, under its most serious verdict, 21 were ours, 17 the stock MDS's and 4 the oracle's. One seed failed without
damage, and that was the oracle's.

- The first later use had a problem only on the recovered copy in 4 seeds, and only on the stock copy in 18. So attributing problems to
  Ceph shows no sign of hiding ours.
- Wrong guess: "recovered 6/6, stock 0/6" proves a fault of ours. In 50013 every stock run had ended in an error, and in 50123 replay had
  dropped the path. Only comparable runs count now; the second case still needs a reader.
- Wrong guess: a correction that accepts the client's explicit mtime is safe. It also accepted a silent overwrite, and was removed again.
- The head's cycle check does not cover snapshots. The fix requires that the directory of an inferred link is already visible in the
  snapshot, and is not below the linked directory, so that no inferred link can close a cycle.
- Seen once: in a repeat of 50165, with a recreated MDS map, an MDS marked rank 0 damaged after the repair, and `recover`
  exited with 1. Its log was not kept, and 81 repeats with the same programs did not show it. [The cause](mds-map-evidence.md) was a race in the MDS.
