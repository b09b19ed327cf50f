# Snapshots in the model

## Problem

Release 0.1.0 copied snapshot dentries and otherwise ignored snapshots. `tests/e2e/test_snapshots.py` shows the result on
a stock MDS. Even without damage, a promoted hard link left its snapshot, and emptying lost+found zeroed a snapshot's file.
The common cause: a head dentry serves every snapshot from its `first` on, and an inode's realm decides which snapshots a
write clones for. Any change to a dentry therefore changes snapshots, at once or at the next write.

## Where the decision is made

| Option | Verdict |
|---|---|
| Copy in `build-objects`, for every id up to the last one | It knows no realms, so it would write snapshot dentries all over a filesystem that has one snapshot, and could not name the affected ones. |
| Give every moved or rebuilt inode all snapshots | Safe for a file's data, but it pins clones until unrelated snapshots expire, and a directory's `.snap` lists other users' snapshots. |
| Look realms up in `place-inodes` (chosen) | One walk up the directory rows, only if a snapshot exists. `plan_snapshot_views` is then a pure function of one inode. |

Realms follow the links from before the repair: the repaired tree has lost+found where the snapshots have the old path.
Those links can form cycles, so `RealmReader` computes a least fixed point instead of walking one chain. Ranges of different
inodes meet only in the dirfrag, so `separate_ranges` settles them in `build-objects`.

## Reading clones

An OSD refuses `list_snaps` in one operation with any other read, so a snap set costs a round trip of its own.

| Option | Operations through librados |
|---|---|
| Every object | 2 to 19 more per file |
| Object 0 in the scan, the other objects for repaired files (chosen) | 1 more per file, and 1 per clone of object 0 |
| Repaired files only | None for intact files. It misses a file that was moved out of a lost dirfrag, and the ids of lost snapshots. |

The scan skips even that without a trace of snapshots. `pg query` would give an exact clone count, but needs a capability that
the runbook's keys lack; the manager's statistics and a sample stand in. The object class sees clones in its key order for
free and defers those objects, so one decoder serves both paths.

## Ids

Reading the highest id from the objects needs every snap set, exactly when a journal is lost, which is the main use on
filesystems without snapshots too. Skipping 2^20 ids costs nothing, and also covers a snapshot that left no clone. Only the table
skips: `first` of the planned dentries follows the ids in the evidence.

The same ambiguity limits the repair of a too high `first`. With a lost journal, 900 may be true. It is reset only if the
table, replayed from an intact journal, agrees with every realm, snapshot dentry and clone.

## Removed snapshots

`removed_snaps_queue` empties seconds after trimming if a manager runs, and the monitors' list of purged ids has no command.
The pool's `snap_epoch` leads to the old maps that had the ids. Dropping every snapshot without clones was rejected: an
unchanged tree has none either.

## Strays without an old_inode

The random workload found a loss without damage. A cross-rank rename left the replaced file as a stray with `first` 12, a remote
snapshot dentry for [6, 11], and `old_inodes` only up to 5. Snapshot 11 read the head attributes, so its 640 bytes became 0 when
the MDS truncated the stray. A stock MDS does the same after replay, only later. The planner now adds the `old_inode`, also in
lost+found. Files that stay linked are left as replay leaves them.

The ranks were a wrong guess. A cross-rank rename followed by a flush loses nothing, and a rename on one rank without a flush
reproduces the loss: only the journal event lacks the `old_inode`.

## Lost objects of deleted files

A file that only snapshots have goes through the same damaged-PG rule as a head file, with whiteouts counted as objects. The
evidence of a snapshot dentry has no size, so the rule examines one index beyond the last surviving object. That finds a lost
tail of a dense file, at the price of a false `data-uncertain` whenever that index maps to a damaged PG. Recording the size and
layout in `SnapshotReference` would remove both the false reports and the gap for sparse files.

## Wrong guesses

- That the MDS's recovery of an open file copies nothing. On 16.2.15 the snapshots kept the recorded size in 7 inodes of 7.
- That a clone proves that the file existed. The first file that a mount writes gets an empty clone for every earlier
  snapshot, since the client's pool permission check creates object 0 without a snapshot context. Two tests showed later files
  in a snapshot. An empty clone without a backtrace now means the opposite.
- That a whiteout of object 0 proves a purge. `rados rm` leaves one too, and in the random workload that rule removed two live
  files as "repaired". The dentry now stays, and the absent data is reported.
- That a clone's `object_info_t` is encoded like a head's. It differs just before `truncate_seq`, which went unnoticed until the
  random workload cloned a truncated file.
- That a deleted file's clone has its old name. If the journal is flushed between the unlink and the purge, it has the stray's.
