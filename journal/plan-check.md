# Checking the plan before it is sealed

There are two checks. That of the dentry counts rejects a plan. That of [the three guarantees](#the-three-guarantees) corrects it.

## Problem

Nothing checked a plan except its checksums. A review found a history that loses a file: the journal has
`mkdir /a/P`, `ln /x/f /a/P/l` and `rm /x/f`, its lost tail moved P, and /a was stored without P. The link became f's
primary dentry, P was discarded as superseded, and `route-changes` dropped the insertion with the directory.

The cause was that only primary dentries asked for their parent to exist. A journaled hard link now does too, but only
for a directory that a journal created or moved. For any parent, the stale link in `ln; rm; rmdir` would bring the
deleted directory back into lost+found, because parents are required before null dentries are applied.

## Options for the check

| Option | Cost | Finds |
|---|---|---|
| `verify` over the plan's overlay | A second scan of the whole namespace | Everything |
| Global totals: inodes in equal inodes out | None | No inode's name, and a loss cancels a duplicate |
| A balance for each changed inode | One small record per changed dentry, and one stage | Any loss or duplicate between the decision and the bytes |

The balance was chosen. `place-inodes` emits stored minus decided dentries, `build-objects` decodes the prior and
planned bytes that it is about to seal and emits added minus removed, and `check-dentries` requires zero. An intact
file emits nothing, and neither does a dentry that is rewritten in place. Reachability is checked in `trace-paths`, which
has each changed directory's ancestors already. The first two options were not built or timed.

The check trusts the decision that an inode exists. It does not see a cycle of directories of which none changes;
`cut-cycles` and `verify` cover that.

## What the tests showed

The random histories now also run with readable and partly readable journals, 300 seeds each. The guess was that they
would hit the history above. They did not, with the check in place and the fix absent: a directory almost always gains a
file or a flush before its link matters. So the history has a test of its own, and `plan_check_test.cc` injects three
planner defects to show that the check rejects them.

## Cost

The check was not timed by itself. With all of the other new checks and rules, `nsrebuild-lab synthetic --objects 2000000
--seed 77` took 9.3, 9.0 and 8.3 s, against 7.6, 8.2 and 7.4 s for 13edded. The runs alternated, on the synthetic store of a
32-core host that had some other load.

## The three guarantees

### Problem

Four histories passed the check above, and gave wrong trees after ordinary damage. A snapshot lost a subtree whose dentries
were stored, with no finding. A private file was readable in an unrelated snapshot. A purged file took a live file's name. Deleted
files returned at their paths as zeros. Each came from a rule that was right for other histories, so fixing the four rules does
not exclude a fifth. The check therefore tests the result:

1. A snapshot entry that no surviving dentry records is root's alone.
2. A snapshot keeps each entry of a stored dentry, or a finding names that snapshot.
3. A purged or emptied file has no path outside lost+found, and displaces no file that has its data.

Rejecting the plan is no option here. The operator cannot change the evidence, so one inode would block the whole recovery.

### Where it sits

Datasets are append-only, so a later stage cannot retract a record. None of the rejected options was built or timed.

| Option | Sees | A correction | Why not |
|---|---|---|---|
| Check the bytes, and plan again with overrides | Everything | Is exact for all three | Ten stages run again under other dataset names, on a path that no real run exercises. The first pass cannot write the sealed datasets, so every plan is copied. |
| Check each inode's decision before it is routed | Decisions | Is exact for all three | It would interpret `SnapshotEdit` as the dentry builder does, which is a shared rule. It misses what happens later: `build-objects` cuts overlapping ranges, and a removed directory takes its snapshot dentries along. |
| Encode each object twice, the first time for the check | Bytes | Is one more edit | It doubles the reads of `build-objects`. |
| Check each guarantee at the last point where its correction is local | Both | See below | Chosen. |

The correction for 3 moves an inode, which changes statistics, link counts, backtraces, snapshots and lost+found. So
`check-purged-files` runs before `place-inodes`, on a dry run of the placement of each file without data. Its correction is
one more decision, and the later stages derive the rest. The dentry counts then tie the decisions to the bytes.

The corrections for 1 and 2 change one omap value and the audit log, and no statistics. So `check-snapshot-entries` reads the
encoded bytes. `build-objects` holds back the objects that add an entry to a snapshot, and `release-changes` corrects them.

| Violation | Safe result |
|---|---|
| An inferred primary dentry gives access | It is root's in those snapshots. A head dentry gets an `old_inode`. |
| An inferred remote dentry gives access | It leaves those snapshots. The attributes are in another object, and other names share them. |
| A stored entry is dropped without a finding | The snapshot gets `snapshot-incomplete`. The undo image has the dentry. |
| A purged file keeps a name | It goes to lost+found. |
| It has displaced a file | That file keeps the name, unless there are several. |

The check does not put a dropped entry back. That needs the realm and `old_inode` rules, and after a false alarm it would itself
break guarantee 1.

### What it reads

`src/check` may include neither `src/rules` nor the planner. It finds the snapshots that show a directory from dentry ranges, where
the planner uses realms. Three inputs are the planner's: the snapshots that exist, the highest valid `first`, and the PGs that lost
objects.

Joining the evidence dataset would merge it, at the cost of the whole namespace. Instead `resolve-inodes` passes each record to the
check before any rule sees it, and the check keeps the journaled dentries, the files without data, and the dentries of directories
and of files with several. An intact plain file is not expanded, and leaves nothing. Each directory does leave one short record,
beside its resolution and its row, since a snapshot's path to a changed directory can lead through any other. Only the ancestors of
changed or journaled directories are read back. A scanner may omit a superseded journaled dentry, so only the newest at each name
counts. Otherwise the result could depend on the scanner's memory.

### What the tests showed

With the rules of before their fixes, on real Ceph 16.2.15, each of the four histories got `plan-corrected`, and then passed
`assert_usable`. Three gave the expected access and contents. The subtree stayed missing, with `snapshot-incomplete`.
`plan_correction_test.cc` plants nine defects. Every other test sets `NSREBUILD_REJECT_CORRECTIONS`, so that a correction fails it,
also in a mount's, an agent's or a replaced job's plan whose findings the test never reads.

Two guesses were wrong:

- "A surviving dentry with `first <= id` records the entry." The private file had such a dentry, in a journal that also had its
  later null dentry. A dentry now ends where a later record of its name starts.
- "The plan's bytes show every stored dentry that matters." An unfinished split has an entry in two objects, and the plan removes
  only one. That was a false alarm in the unit tests. The check now counts the stored copies.

### What it does not see

- A realm that lacks a snapshot, so that the MDS discards the entry later.
- A defect of `place-inodes` beyond `place_inode`, for guarantee 3, or a purged file that passes for an intact plain file.
- An emptied file that a client had once truncated, or whose striped object 0 keeps data. The rules cover more than the check.
- Which entry a `snapshot-incomplete` is about: one such finding excuses every loss in its snapshot.

## The guarantees and their corrections

| Guarantee | Safe result |
|---|---|
| A snapshot entry that no surviving dentry records is root's alone | It becomes root's in that snapshot, or a hard link or directory link is omitted. The snapshot gets `snapshot-incomplete`. |
| A snapshot keeps each entry of a stored dentry, or has a finding | The snapshot gets `snapshot-incomplete`. |
| A purged or emptied file has no path, and displaces no file with data | It goes to lost+found, and the other file keeps its name. |
