# Judging a recovery by an MDS that has defects of its own

## Problem

The random workload had one pool, the default layout and no snapshots, and compared no times. It checked where each
inode went after damage, but not whether losses were reported. `recover` could remove a file from a snapshot, or call a
loss "repaired", while 100 seeds passed.

## The reference is not always right

The first step was a control: replay the same crash twice, without nsrebuild, and run the same later operations on both
copies. Directly after replay, 8 of 8 pairs agreed. After later use only 2 of 8 did, and 3 of 8 had scrub errors.
[stock-defects.md](stock-defects.md) lists the causes.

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

## Open failures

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

Since the instant of the crash varies, no fixed seed passes reliably while these are open. The workload is therefore in
`test_feature_workload.py` and runs on request. `make test` keeps the earlier workload, with its seeds and damage. Once the
failures are fixed, the feature workload should replace it.

## A batch with trimming under load

Ceph 16.2.15, programs and tests of 32dec89, seeds 83000 to 83199, each once, at a load average of up to 190. 150 passed and 50 failed.

| Failed seeds | Verdict |
|---|---|
| 10 | nsrebuild's. Three of these, 83016, 83082 and 83118, also met a fault of the oracle. |
| 4 | The MDS's |
| 28 | The oracle's alone |
| 8 | None, because their images were lost. At least seven began with `attributes-lost` in `lost+found/deleted`, like the oracle's 22 below. |

Of the first 133 results, 32 were failures:

| Seeds | Failure | Verdict |
|---|---|---|
| 83110 | Without damage, a file is at its former name | nsrebuild's. [Fixed](bug-backtrace-of-snapshot-inode.md). |
| 83016 | With damage, a removed hard link is back | nsrebuild's. [Open](bug-removed-peer-link.md). |
| 83063 | With damage, `data-missing` for a sparse file whose object 0 was never written | nsrebuild's. [Fixed](lost-objects.md#a-leading-hole-was-reported-as-data-missing) for this file, which is in a second data pool, and open in the first. |
| 83082 | Without damage, `journal-damaged` for a last entry that ends at an object's end | nsrebuild's. The loss of the next object leaves the same records, so it is now [`journal-torn`](log-salvage.md). |
| 83118 | Without damage, a second recovery rebuilds an empty, purged directory in `lost+found/deleted` | nsrebuild's. [Fixed](bug-purged-inode-of-invisible-snapshot.md). |
| 83053 | A second recovery finds a data object without a backtrace | The MDS's. It left part of a striped stray when it emptied it, and later purged it at size 0. A stock copy keeps the same object. |
| 83066 | Without damage, an open file has an earlier mtime than after replay | The MDS's. The reference's mtime is from during the replay, 3.7 s after the crash. With a second replay as the reference, the check passes. |
| 22 seeds, and 83082 | Without damage, `attributes-lost` in `lost+found/deleted` | The oracle's. The file was in a purge queue, where the MDS has discarded its attributes, and a snapshot still had it. |
| 83059, 83112 | With damage, a live file is in `lost+found/unlinked` | The oracle's. Its only claim is in a directory that a purge queue has, and it did not read those. |
| 83021 | With damage, an empty file without objects is absent | The oracle's. A later dirfrag lacks the name, and only another name's value was corrupt. |
| 83040 | With damage, a removed hard link is back | The oracle's. A peer's rename was the name's only surviving record, and it decoded that only for primary dentries. |
| 83062 | With damage, a snapshot has an earlier ctime and nlink | The oracle's. These are lost updates. The directory had lost only the object with its backtrace, and no leaf. |

The oracle is corrected for its five kinds, each with a test that it can still fail. With the same programs, the corrected check passes on the
image of each such seed, except 83118, which then reaches its other failure. 83082 was not repeated, and 83112 was with later programs.
The oracle is not corrected for 83053 and 83066.

Wrong guess: that `recover` had dropped a queued truncation in 83053. The purge queue had no item for the file.

Of the other 67 results, 18 were failures, and ten images survive. Each was repeated with the programs and tests of 82fc6e3, where seven
failed again:

| Seed | Failure | At 82fc6e3 | Verdict |
|---|---|---|---|
| 83182 | With damage, a deleted file reads as zeros in a snapshot, with no finding | failed | nsrebuild's. [Fixed](bug-lost-data-of-remote-snapshot-dentry.md). |
| 83158 | With damage, a snapshot is absent, with no finding | passed | nsrebuild's. The stored snap table has it as a pending update, and ed86cd3 had [fixed](bug-snapshot-prepared-before-lost-tail.md) that. It is now `snapshot-restored`. |
| 83145 | Without damage, a file has the ctime of a link that is rolled back | failed | nsrebuild's. [Fixed](bug-ctime-of-rolled-back-link.md). |
| 83192 | Without damage, `snapshot-entries-lost` | failed | nsrebuild's. [Fixed](bug-export-of-sibling-fragment.md). |
| 83167 | With damage, `entries-missing` for a renamed file | failed | nsrebuild's. [Fixed](bug-removed-directory-cancels-departed-file.md). |
| 83150 | In later use, a directory has a later ctime in a snapshot of the root | failed | The MDS's, with the control below. |
| 83152 | Without damage, a replaced file is in `lost+found/name-collision`, with `attributes-lost` | failed | The MDS's. Before the crash it had purged the file, and left an empty object 0 with a backtrace at the version of the snapshot's inode. A stock copy keeps that object after two replays, with empty purge queues. |
| 83156, 83173 | With damage, a removed hard link is back | passed | The oracle's, as in 83040. The links still return. |
| 83184 | With damage, a live file is in `lost+found/parent-not-directory` | failed | The oracle's. The file's only claim is in a removed directory that a snapshot keeps as a stray, and it knew only those in a purge queue. |

With the fixes and the oracle's correction for 83184, the failed check passes on each image except 83150 and 83152, for which the oracle
is not corrected. It now also rejects a renamed hard link that returns although an intact dirfrag with a later mtime lacks it.

In 83150, the MDS discards the directory's stored `old_inode` during a failover, and a later rename then shows in the snapshot. That
fits its fetch of a dirfrag before it has the root's realm. The check had blamed `recover`, with 4 of 6 recovered copies and 0 of 6 stock
ones. But `recover` stores that `old_inode` when it updates the directory's statistics, as an MDS does, and the stock copy had none to lose.
After a `chmod` to the same mode and a flush, which store one, 3 of 5 stock copies had the same failure. Without the flush, 0 of 4 had.
So the repair exposes this directory to one defect of the MDS. Storing no `old_inode` would expose it to another: a rename's event lacks it.

The batch on Ceph 18 has not been run.

In two of about 35 runs of `repeat_crash.py`, the monitor failed to extract its map from the image's checkpoint. The next run worked.

## A batch with the stricter oracle

Ceph 16.2.15, seeds 7000 to 7099 with `--require-snapshots`, on 2 to 4 ranks, at a load average of 60 to 170. Each seed ran once with each of its two
histories, `s` (plain) and `t` (trimming). 141 histories passed and 59 failed. The programs and [the oracle](oracle-review.md) changed between the parts:

| Seeds | Commit | Has | Passed | Failed |
|---|---|---|---|---|
| 7000:7021 | 7c8818b | none of the three guarantees | 23 | 19 |
| 7021:7035 | 7c8818b, with the changes of 0afed72 and d053fbe | the same | 18 | 10 |
| 7035:7070 | aa54a98 | the guarantees | 43 | 27 |
| 7070:7090 | 16ca5e4 | an oracle that knows purged files | 38 | 2 |
| 7090:7100 | 546f865 | the check of the plan | 19 | 1 |

A history with several causes is listed under the first.

| Count | Histories | Failure | Verdict |
|---|---|---|---|
| 12 | 7000s, 7007s/t, 7009t, 7012s/t, 7013t, 7019s/t, 7024t, 7032t, 7033s | An inferred snapshot entry has its owner and mode | nsrebuild's, before that [guarantee](snapshot-access.md) |
| 7 | 7001s/t, 7002s/t, 7004s, 7031s/t | A purged file reads as zeros at its path | nsrebuild's, before that guarantee |
| 4 | 7021s, 7024s, 7066s, 7087t | A backtrace's name is in a snapshot, although a journal has its earlier removal | nsrebuild's. [Fixed](snapshot-access.md). |
| 1 | 7057s | Of two stored dentries, snapshots get the older; a name that only a peer's rename has is absent, with no finding | nsrebuild's. [Fixed](snapshot-stored-entries.md). |
| 2 | 7011s/t | An imported hard link is dropped if `nlink` is lost | nsrebuild's. [Fixed](journal-evidence.md). |
| 1 | 7029s | Without damage, holes are `data-uncertain` | nsrebuild's. [Fixed](lost-objects.md). |
| 1 | 7022s | Without damage, a truncated open file is empty, and has 700 zeros after replay. Later use differs on all stock copies too | The MDS's. Only replay contradicts the client's calls. |
| 1 | 7057t | Without damage, an open file has an earlier mtime than after replay | The MDS's. Its mtime is from 5 s after the crash. |
| 22 | 7035s to 7069t | The lost data of a file in `lost+found/deleted` has no `data-missing` | The oracle's. `deleted` reports it. |
| 8 | 7005t, 7017t, 7020t, 7021t, 7036t, 7039s, 7080s, 7090s | A safe result with a true finding was rejected | The oracle's, each now an [exception](oracle-review.md) or a cause of a doubt |

7001t also met the MDS's leaked object of 83152, which the oracle now accepts. Each image except 7022s and 7057t was repeated with the fixes, and passes the checks
with and without damage. The oracle is not corrected for those two. The recorded trees of the 141 other histories pass the corrected oracle too, but no later programs
have recovered them.

**Later use.** In the first run, 49 histories had a problem on both copies, 23 only on the stock copy, and 3 only on the recovered one. A stock run had
the problem in each of those 3, in 7022s with other values. So the rates show no fault of ours. Ceph itself failed on 5 further histories, which were drawn again.

**Absent snapshot entries.** An earlier stress test had four undiagnosed ones after a journal loss, and one change after later writes. 7057s has the symptom of the
four, and the stock copies that of the fifth. Their images are gone, so that is not a verdict.

**Not explained.** One repetition of 7019t failed with damage on aa54a98, which has the guarantee: an inferred snapshot entry had mode 0644 instead of 0600. Its log was
overwritten. Six more on that commit and seven on 08c0609 passed, which is no verdict. Either that run ended early and an older result was read, or the exposure depends on timing.

## Which defects the in-memory histories detect

`tests/unit/planner/random_history_test.cc` runs 300 seeded histories of creates, renames, links, unlinks, partial
flushes and damage. The recovered tree must equal that of an independent model, which shows that each inode is at its
newest claim (P1), once and outside any cycle (P2). A rerun with other threads and memory must give the same digest
and audit log (P4). Each of these defects, put into the planner by hand, fails the test:

| Defect | Seeds that fail |
|---|---|
| A stored dentry beats a newer claim | 238 |
| Data without a backtrace is dropped | 299 |
| Cycles are not cut | 161 |
| A moved inode keeps its old dentry | 300 |
| A version depends on the memory limit | 300 |

## When a problem of later use counts

Later use is the removal of lost+found, a flush, a failover and one more rank in random order, each followed by 50
random operations. The MDS itself alters snapshots in later use, so the same calls also run on a stock copy, whose
journals are flushed and reset so that its ranks start as after `recover`. After a problem, each copy is used up to five
more times. The problem counts if it recurs three times on the recovered copy, and no stock copy has it with the same
values, or five times and only one has. Each seed's JSON result lists the other problems, and which runs of either copy had
one, so that a batch can compare their rates.

## The rules of the finding checks

| Rule | Holds if |
|---|---|
| A finding explains a difference | Its code fits the kind of difference, its severity is not `repaired`, it is at the inode, its directory or its snapshot, and no surviving dentry or inode has the expected value. `snapshot-uncertain` explains no difference of an entry. |
| A `lost` finding is true | It explains a difference, or names a record that the damage destroyed. |
| A `review` finding is true | A journal, the inode or its directory is damaged, or the inode's complete records leave that doubt. `plan-corrected` always fails. |
| No guess gives access | Each entry has the owner and mode of a surviving copy, or is root's alone. A snapshot entry without a surviving dentry is root's alone. |
| A deleted file stays deleted | It is not at its path as zeros if a whiteout or a clone shows the purge, and has no name of a file with data. |

## Reading the output of `repeat_crash.py`

| Output | The fault is |
|---|---|
| The recovered copy contradicts the client's calls, and replay does not | nsrebuild's |
| Replay contradicts the client's calls, or a second replay differs | the stock MDS's |
| `[recovered 6/6, stock 0/6]` for later use | nsrebuild's, unless the path is under `replay gets wrong` |
| `stock 0/0 and 6 ended by an error` | unknown: no stock run has compared the views |
| After damage: the calls, findings and records of the inodes that differ | nsrebuild's if the surviving records decide the case, otherwise the oracle's |
