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
