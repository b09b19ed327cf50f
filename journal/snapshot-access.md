# No guess gives access in a snapshot

## Problem

Three fixes, which follow below, each closed one way in which a rebuilt snapshot showed a file to another user. A stress test by a model found a
fourth, and reading the code for its kind found four more:

| Entry | What it read |
|---|---|
| A file whose last journaled dentry a peer's rename had removed before the snapshot | That dentry's mode 0644, with the data that was written later in a 0700 directory |
| A directory that returned under a name from a backtrace | Its own `old_inode`, although the snapshot had it below a 0700 directory |
| A file with an `old_inode` that returned under such a name | Likewise |
| A name that only a backtrace has, in the snapshots after a surviving copy of the old name | The head's attributes |
| A rebuilt directory under a former name, with `--infer-owners` | The inferred owner, because its root-only `old_inode` began at the head's `first` |

The first two were reproduced on Ceph 16, where uid 2000 read the secret. The others have unit tests only.

**Wrong guess.** That surviving attributes are safe to show. Access depends on every directory of the path, and the path is what is guessed.

## Options

| Option | Verdict |
|---|---|
| Make each entry with `snapshot-entry-inferred` root's | It includes the copies of surviving dentries. After a journal loss, every moved file would lock its owner out of all snapshots, for good. |
| Omit the entries that no dentry records | The clones would be reachable only through librados. |
| Root's if no dentry of that name survives (chosen) | A user then reaches an inode only by a name that the damaged pool had too. |

`restrict_to_root` is the one place. A file gets a primary snapshot dentry, with the size and times of its `old_inode` if there is one. A directory
cannot: its dirfrags belong to the head inode. It gets a root-only `old_inode` for that id, and a recorded one is split around it.

A client has one inode for each number and snapshot. By reading, a root-only name beside a surviving hard link would show either owner, by the
order of the lookups. So that name is only reported, and the link has the data.

The first row also had a cause of its own: only stored dentries were told of a later null dentry. Now every former name is. The first fix covered only the
journaled dentry with the newest attributes, and four feature seeds (7021, 7024, 7066, 7087) then had a root-only entry under a backtrace's name that a journal had ended.

**Cost.** An intact directory is rewritten if it returns under a former name. Its owner needs root's help to read it in those snapshots. Anyone who
can list the directory can read an inferred symlink's target. An outdated journaled dentry reaches the planner without its attributes, so its entry is
root's too unless an `old_inode` or a hard link has them. That only narrows access.

**Tests.** `test_snapshot_access.py`, `InferredEntryTest`.

## What stays undecidable

A stored dentry says `/shared/file`, a backtrace says `/private/file`, and the rename's event is lost. The rename preceded the snapshot of `/shared`, or followed it.
In the first history the copy shows later data under the stored mode. In the second, omitting it loses an entry. The copy is made and reported,
since the stored dentry reads the same bytes without any recovery.

That was false at first, as a review by a model showed: the copy took its size from the objects, and so exposed an append. Making such a copy root's would lock the
owner out of a dentry that survived, so it keeps the dentry's size instead, and the head has the rest. An append that did precede the snapshot is then absent from it.
`test_snapshot_access.py` asserts that result. By reading, a remote copy still reads the snapshot's recorded `old_inode`, which can be larger.

The copy still showed what was overwritten after the move, and a directory's copy showed the files that were created after it.

| Option | Verdict |
|---|---|
| Only report it | A guess gives access, although the evidence shows the doubt. |
| Make the copy root's | Whoever moves a file into a private directory loses it in the earlier snapshots. |
| Keep the owner, and clear the group and other bits (chosen) | The entry stays, and the finding has its mode. Other users lose it in the snapshots that did precede the move. |

It applies if a backtrace has the new directory, and the former one admits further users. That is the comparison for moved files
in `MovedInodeRestrictor`, with the two directories exchanged. A remote copy gets the mode through its planned `old_inode`, so the inode's other names have it too in
those snapshots. An `old_inode` of the surviving dentry stays: it shows that the dentry outlasted its snapshot.

A review by a model then found, on Ceph 16, that less damage exposed more: if the newer dentry survived too, the copy of the losing one kept its mode.
Its primary copies now get the same comparison, also with complete journals, since its dirfrag has lost an update either way.

The same review refuted the guess that a target directory with lost attributes stays root's: `restore-attributes` opens it, and another user read a doubtfully
moved file there. Such a target now counts as public, as its ancestors did. The cost is a `chmod` for files that were moved between two such directories.

Three exceptions were then left as never reproduced: a backtrace's move with complete journals, a remote copy of a losing dentry, and an `old_inode` of the newer dentry.
One history on Ceph 16 showed all three to another user, so they are deleted. The `old_inode` of the newer dentry shows only that the inode was in the snapshot, and not
where. It is split at the copy's range and restricted, as it is for a copy of an outdated journaled dentry. Only the former dentry's own `old_inode` still keeps the mode:
the MDS wrote it at that location after the snapshot, so an intact filesystem gives the same access.

**Not covered.** The comparison reads the directories' head modes. The inode's owner keeps access. The copy of a removed hard link keeps the access that its stored dentry gave.

**Tests.** `SnapshotCopyAccessTest`, whose three restricting cases failed first, and `test_snapshot_access.py` for both histories on Ceph 16.

## A snapshot showed a directory's later owner

**Found.** By a model, with the feature workload. No finding named the snapshot.

**Cause.** A rank journals its replicas of a subtree's ancestors. Lock messages update their owner, version and ctime,
but not their `old_inodes`. If the journal with the `chown` is lost, the replica is the newest copy, and every snapshot
reads its owner. A ctime after the snapshot proves that the copy is too new, but not that the `chown` was.

| Option | Result |
|---|---|
| Use the stored dentry for those snapshots | If the `chown` came first, the former owner can read what the new one wrote. |
| Keep the replica, and report | The new owner can read what the former one had deleted. |
| Make it root's whenever the ctime is later | Any new entry changes a directory's ctime, and nobody can `chown` a snapshot back. |
| Report, and make it root's only if the two copies differ in ownership | Chosen. Without a stored dentry, it is only reported. |

**Cost.** Only root can enter such a directory in those snapshots. A peer's record of an `rmdir` is not recognized as a replica. An ACL that changes without the mode is only reported.

**The clock.** The first version exempted the snapshots whose time followed the replica's ctime. Those times are from two clients, so a slow clock
gave an earlier snapshot the later owner, with no finding. The comparison is deleted: it applies to every snapshot without an `old_inode`.

**Tests.** `SnapshotViewTest.Replica*`, and `test_replica_does_not_give_a_snapshot_a_later_owner`.

## A rebuilt snapshot entry followed the head

**Found.** By a tester, a model. A private file was snapshotted, and then published, linked and snapshotted again. After
the loss of its first dirfrag, another user could read it in the first snapshot, and `rm` emptied it there.

**Cause.** The rebuilt dentry was remote if its id was at most that of the last `old_inode`. But `old_inodes` start only
when a file gets a link or a realm, and for an earlier id the MDS serves the head.

**Fix.** The evidence has the ranges of the `old_inodes`. An id outside them got a primary dentry, for root only. Now every id does.

**Cost.** A few bytes of evidence for each run of `old_inodes`.

**Tests.** `test_snapshots_uncovered_remote.py`.

## An inferred owner could read another user's files in snapshots

**Found.** By two testers, both models. Alice's private directory was snapshotted and then handed to Bob. After the loss of
its dentry, `--infer-owners` let Bob read her file in the snapshot.

**Cause.** The inference reads only the head, but the inode had no `old_inode`, so the new owner applied to every snapshot.

**Fix.** A file or directory gets a root-only `old_inode` for the existing snapshots before it gets an inferred owner.

**Rejected.** Counting the owners of snapshot dentries too, as one tester suggested. Those may be lost with the same
dirfrag, and a directory's former owner need not own any of its entries.

**Cost.** The rightful owner needs root's help to read those entries in snapshots.

**Tests.** `test_snapshots_inferred_owner.py`, `test_inferred_owner_cannot_read_another_users_snapshot_file`.

## A path-restricted client cannot read a snapshot's deleted hard link after a stray directory was lost

**Found by** a tester, a model, with path-restricted clients under a random load.

**Steps.** Link a file, take a snapshot, remove both names, flush the journal, remove the stray dirfrags, and `recover`. A client
that is restricted to the snapshot's directory gets EACCES for the file in the snapshot.

**Cause.** The snapshot has remote dentries, so the MDS checks the path of the head inode, which the plan puts in `lost+found`.

**Failed attempt.** A prototype kept the inode as a stray, with the path of a snapshot dentry as its `stray_prior_path`. On Ceph 16, the client
then read both names, and still read the link after a failover. It was removed, because both values that it guessed were lost with the dirfrag:

- `nlink` 0. The MDS truncated the head object from 7 bytes to 0. If the file had a further link in a lost dirfrag, that was its only current data.
- The path. If the file is also linked in `/private` after the snapshot, and that name is removed last, the snapshot dentries and the backtrace name
  the same places. An intact filesystem then refuses the client of `/project`, and the prototype admitted it.

**Verdict.** Undecidable: those two histories need opposite answers. The result only narrows access, an unrestricted key reads both names, and the
snapshot is `snapshot-incomplete`. `test_snapshot_link_after_stray_loss.py` asserts that.
