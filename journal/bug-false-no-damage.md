# "No damage" for damage that replay does not repair

Found by a tester (a model), with `test_site_outdated_tables.py`, `test_site_journal_hides_damage.py`, `test_site_false_verdicts.py` and `test_site_false_damage.py`.

## How it showed

The verdict told the operator to abandon the job and let an MDS replay.

| Damage | After replay |
|---|---|
| A reset or older inode table | New files got the numbers of old ones: 19 of 20 names vanished |
| A reset snap table | A later snapshot's removal zeroed an older snapshot's file |
| A lost or older dentry of an ancestor of a recent change | The subtree vanished at the next restart, or a `chmod` was reverted |
| A duplicate primary dentry of a recently changed file | Removing the stale name zeroed the file |
| An earlier `journal reset`, or an older copy of the journal | The lost files counted as "never journaled" |
| `ceph fs reset`, a moved `expire_pos`, a lost root inode. The new test of each kind of damage added a reset session map | The MDS asserted, or marked its rank damaged |

## Cause

`is_replay_finding` was a list of excuses. Any readable table "lagged behind the journal", and any journaled copy of an inode excused its findings. But the MDS journals
each ancestor of a change as a clean copy, which replay caches and never stores.

## Fix

| Part | It counts as replay only if |
|---|---|
| A name that the plan writes or removes | A journal of a rank that is in has a dirty record of that name. The name stage has those records already, so it needs no lookup (`unjournaled_changes`) |
| A file whose objects look purged | A journal or a deleted directory has removed its name |
| A missing backtrace | A journal asks for its write |
| An inode table | No inode in use is free after the journal's allocations. Each inode is tested: with only the highest, a released and reused range would be missed |
| The snap table | After its events, which must be contiguous, it lists every snapshot and covers every id in use, also the pools' |
| A nameless file | It was written after the first entry of its rank's journal |
| A journal | It starts a segment, continues the session map's version, its rank is in or has no subtree, and no dirfrag that it changed last has a later version and mtime |

A table that replay brings up to date no longer has a finding. A plan of 0.4.0 without damage has the verdict `unknown`. The advised step after "No damage" is now `publish`, which
is right with or without damage.

The reverse error had one cause that is fixed too. A rank that has exported a directory keeps its entries in the journal after another rank has purged them. Those
that have no object and lie below a deleted directory now count as replay.

## Tried, and not done

- Looking up each former name's removal in the directory's evidence, as 0.4.0 did for duplicates, costs a read per rename in flight.
- Treating an older copy of the journal as incomplete would give it a redo list. But a replaced job's writes also make dirfrags newer than the journal, and the planner could not
  tell the two apart. [The last writer](bug-verdict-of-older-journal.md) later told them apart.
- A lost key of a snapshot dentry leaves a clone that no dentry covers. So does a file that was moved below the snapshot's directory later, and then deleted, since the purge
  uses the new realm's snapshots. No fnode counts snapshot dentries. Reporting every such clone would deny the verdict to ordinary filesystems, so this stays a known issue.

  A later check on real Ceph 16 did not confirm that. Two such moves, of files from before and after the snapshot, left no clone. A deleted file with hard links was not purged. A prototype reported each inode that has only
  whiteouts and no claim or snapshot dentry, also with complete journals. It passed the expected failure, and changed no verdict on 6 undamaged crash images. That is too few to exclude false verdicts, so it is not in the product.

## Cost

One binary search per inode, one read of the inode table per task, and one small record per clean or unjournaled name. A nameless object from an earlier crash now denies the verdict.

## Tests

`tests/e2e/test_verdict.py`, `tests/e2e/test_single_damage.py` and `tests/unit/planner/replay_finding_test.cc`.
