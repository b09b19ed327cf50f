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

Ceph 16.2.15, programs and tests of 32dec89, seeds from 83000, each once, at a load average of up to 190. The first 133 results have a
verdict: 101 passed and 32 failed. Three of those, 83016, 83082 and 83118, have two causes. None failed in later use.

| Seeds | Failure | Verdict |
|---|---|---|
| 83110 | Without damage, a file is at its former name | nsrebuild's. [Fixed](bug-backtrace-of-snapshot-inode.md). |
| 83016 | With damage, a removed hard link is back | nsrebuild's. [Open](bug-removed-peer-link.md). |
| 83063 | With damage, `data-missing` for a sparse file whose object 0 was never written | nsrebuild's, and open, with no test. The lost journal had the pending backtrace write, so a lost object 0 leaves the same records. By elimination, the rule for a PG that lost objects made it `lost` and not `review`. |
| 83082 | Without damage, `journal-damaged` for a last entry that ends at an object's end | nsrebuild's, and a known issue. The [loss of the next object](bug-lost-last-journal-object.md) leaves the same records. |
| 83118 | Without damage, a second recovery rebuilds an empty, purged directory in `lost+found/deleted` | Probably nsrebuild's, and open, with no test. A stored remote dentry for the snapshots 6 to 9 names it; those that showed it were removed, and 6 is of a later ancestor. Two fixed histories of that shape passed. There is no stock control. |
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

Of the other 67 seeds, up to 83199, 49 passed and 18 failed. None of those has a verdict yet. At least seven begin with `attributes-lost` in
`lost+found/deleted`, like the oracle's 22. Others are 83145, 83152 and 83192 without damage, 83150 in later use, and 83156, 83158, 83167,
83173, 83182 and 83184 with damage. The batch on Ceph 18 has not been run.

In two of about 35 runs of `repeat_crash.py`, the monitor failed to extract its map from the image's checkpoint. The next run worked.
