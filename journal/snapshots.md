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

## Infer only what was lost

Release 0.2.0 ran its damage rules on every inode. The feature workload then found inferred entries with wrong sizes
without any damage. Each rule was reviewed with two questions: what shows that a record is missing, and what allows it to
override the newest version?

| Rule | What is shown to be missing | Result of the review |
|---|---|---|
| A snapshot gets its clones' size | Data lies beyond the recorded size of a file that was not open, or a journal is damaged | Kept. An open file with complete journals keeps its recorded size, now also if it has lost its name. |
| A rename known only from a backtrace keeps the old name | The backtrace is newer than every dentry | Kept. It copies what the stored dentry showed, and reports both names. |
| An unlink known only from a purge item keeps the old name | No journal or dirfrag has the removal | Kept. The purge item or a clone must list the snapshot. |
| An obsolete stored dentry is copied | Nothing, in 0.2.0: it ran unless one of two checks had found the removal's event | Narrowed. With complete journals it needs a second stored primary dentry, and a path to the directory in that snapshot. A deleted file's hard link is not copied. |
| A whiteout leaves the dentry; absent objects are reported | An object | Kept. Neither overrides anything. |
| A promoted link keeps its `first` | Nothing: it is our own change, made as the MDS makes it | Fixed. It got an `old_inode` only if its attributes survived. |
| A file without a dentry is in the snapshots that its objects allow | The dentry | Kept. There is no version to override. |
| Entries return from clones' backtraces | A dirfrag or a key, and no complete journal has the directory | Kept. Surviving dentries always win. It missed a clone whose first id was removed. |
| A moved inode's realm lists its snapshots | Nothing: our own change | Kept. It adds no entry. |
| A realm gets a snapshot that contains its directory | Nothing: it repairs a defect of the MDS | Kept. It adds no entry, and without it the MDS discards recorded dentries. |
| The target of a remote snapshot dentry is rebuilt | The primary dentry | Kept. |
| A stray gets an `old_inode` | The MDS's copy, which the event omits | Kept. It copies the attributes that those snapshots read already. |
| Overlapping ranges | | Kept. A recorded range always wins. |
| An invalid `first` is replaced | It exceeds a complete table that all other evidence agrees with | Fixed through the table: after a journal reset, that counted as complete, so a true `first` could be replaced. |
| A removal in an OSD map drops a snapshot | Nothing, in 0.2.0 | Narrowed: see below. |
| A trimmed OSD map makes snapshots uncertain | A removal that the table lacks | Kept. It only reports. |
| The table restores a snapshot; a snapshot keeps its directory | The realm's update, or the dentry | Kept. A realm with a later sequence wins. |
| The table skips ids | Its updates | Widened to a reset journal, as is the acceptance of a peer update whose leader's journal was reset. |
| A replica takes older `old_inodes` | A journal | Kept. It adds only what an MDS recorded. |

A flat "no inference if all journals are complete" was rejected. A dirfrag that has lost its last update, with trimmed
journals, has a dentry that still serves snapshots. Removing it without a copy would drop the entry from them, unreported.

On Ceph 16.2.15, 29 undamaged random histories with snapshots gave no `snapshot-entry-inferred`, even before the narrowing. It
closes three cases that only unit tests have shown.

## Reused ids

`cephfs-table-tool reset snap` restarts the ids at 2, and the old OSD maps still list those as removed.

| Option | Verdict |
|---|---|
| The OSD map always wins | It dropped a live snapshot as "repaired". |
| A complete table wins | Right, since the MDS tells the monitors only after the table has the removal. With a lost journal it still drops the snapshot. |
| Compare the removal's own id with the table's last one | No use: "2 and 3 removed, last id 2" describes both histories. |
| A clone proves that it is live | An unchanged tree has none, and an untrimmed removal has some. |
| A complete table wins, and so does a snapshot that is newer than the map (chosen) | It compares two hosts' clocks. A client clock that is ahead keeps a removed snapshot, with a finding. |

## A replica's owner

A rank journals its replicas of a subtree's ancestors. Lock messages update their owner, version and ctime, but not their
`old_inodes`. If the journal with the `chown` is lost, the replica is the newest copy, and every snapshot reads its owner.
A ctime after the snapshot proves that the copy is too new, but not that the `chown` was.

| Option | Verdict |
|---|---|
| Use the stored dentry for those snapshots | If the `chown` came first, the former owner can read what the new one wrote. |
| Keep the replica, and report | The new owner can read what the former one had deleted. |
| Make it root's whenever the ctime is later | Any new entry changes a directory's ctime, and nobody can `chown` a snapshot back. |
| Report, and make it root's only if the two copies differ in ownership (chosen) | Without a stored dentry, it is only reported. |

A peer's record of an `rmdir` is not recognized as a replica.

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
- That a clone can be read at any id that it lists. The OSD answers ENOENT for a removed id until it has trimmed the clone.
