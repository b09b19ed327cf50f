# Replacing a half-published job

A move is two writes to two dirfrags, in no order. With only the source written, an MDS start and a second `recover`
turned a symlink into an empty file and gave the moved files to root. Inodes that the mount had unlinked were only in
the job's `mount_orphans`, so after `--restart` their backtraces brought them back. Both tests of this path checked
something other than the tree.

## Options

| Option | Verdict |
|---|---|
| Insert before removing | Swaps and chains of renames need a third location. It does nothing for stored jobs, or for the mount. |
| Always roll back | Destroys what a client has built on the published part. |
| Publish the rest of the old plan | `plan --restart` would publish the plan that the operator is rejecting, without asking. Impossible once a run is damaged. |
| Merge the old plan into the dirfrags, key by key | After an MDS has served, the key may be taken or the dirfrag split or removed. A planned fnode version can also exceed that of a newly journaled symlink, which the rules then take as deleted. |
| Pass the half-done moves to the next job as evidence | Chosen. It writes nothing, so it destroys nothing, and the existing rules decide collisions and deletions. |

The price is a dependency between jobs, which `cleanup` must respect. Only a *finished* successor ends it: a repaired
one can still be undone.

## The move log

The plan of a small job is one run, so one lost object would take both images of every move. Before publication, two
stages join the plan's removals and insertions by inode, and store the pairs in omap objects. The planner knows each
source without a join, but stored plans of format 1 need the join anyway.

The logged copy is the planned dentry, whose version is above every claim. So is the first change that an MDS makes
after replaying the same journal, and the two can tie. The log therefore also has the version of the *removed* dentry,
and any copy that is as new makes the entry void. An inherited dentry is a clean record, so it does not bring back an
inode that a client has deleted. The exception is an inode that had no backtrace: nothing else shows that it exists.

A wrong guess: that a dentry from a journal needs no entry, since the journals are reset last. A journaled symlink
that loses its name goes to lost+found. Once the winner is written, the dirfrag is newer than the journal's record and
lacks the symlink, so the next job took it as deleted. Such entries of lost+found are logged too.

## Names that the journal had unlinked

If a journal creates and unlinks a name, the plan leaves that dirfrag alone, and the mount continues from its stored
version. The old null dentry then outranked the mount's new file. Higher versions in the mount would not help stored
jobs. Dropping the null dentries of that directory would restore files whose only trace is a backtrace. Instead, the
stored dentry is repeated as evidence at the null dentry's version. A real later unlink needs no journal position to
be recognized: it also journals a newer inode.

## Half-reset journals

The remains of a journal may have a creation without its unlink. Comparing the objects with the plan cannot show that
a reset has begun, because new damage also removes objects. So the control object records that the tree was complete.

Tables and logs used to be written in one stage. An MDS that started in between could get an empty journal with the
old inode table, and allocate used numbers. The tables now come first, and last in an undo.

## Interrupted truncations

At first, any MDS start kept the write log's truncations from being replayed, since a client may have rewritten the
file. In 4 of 3,000 simulated sequences the file then grew back to its remaining objects. An MDS journals every
session, so an unchanged journal of rank 0 proves that there was no client, and the whole log is replayed.

## Found on the way

A step of the mount's log was guarded by its dirfrag's version. The simulation injected another file into that dirfrag
during an unlink. The orphan was written and the dentry stayed, so reopening would have had a linked file purged. The
log now has the prior entries, and a step is applied if its own keys are unchanged.

Rollback tasks required the phase `abandoned`, which a job never left. A paused one could have reverted the next
job's writes, since those are the same bytes. The phase after it closes that gate, and shows `cleanup` that the
rollback is complete. Both print as `abandoned`.

## Two dentries of one version

Any surviving copy as new as the removed one made a logged move void. With a tie, that copy was the dentry that the plan
had rejected, so a replacement kept the inode there while an uninterrupted job put it in lost+found. The move now lists
the tied sources. It is unfinished once any of them is gone, and only a newer copy voids it.

## A directory of several objects

If the old job's writes stay, a fragmented directory can be half written. The successor's mount took the stored objects
for the old view, and listed 77 old and 3 repaired names.

| Option | Verdict |
|---|---|
| Roll back the uncommitted directories | The parent's dentry may already have the repaired fragtree, if the mount has written to that parent. |
| Complete the half-written ones | The reverse: the parent may still have the old fragtree. It also publishes more of a rejected plan. |
| Refuse to list such directories | Simple, but it takes away an old view that readers had a moment before. |
| The mount overlays the prior values of the replaced plans too | Chosen. It writes nothing, and uses the code of the current plan's overlay. |

The overlay first ended at a stale job. That was the wrong test: a recreated MDS map makes a job stale and changes no object, and
the mix was back. It now ends only where an MDS is known to have run, by the current map or by two jobs of an earlier one. A mount
follows a stale, half-published job like a current one, and cannot take its lease. EIO for the uncommitted directories was
rejected, because the root is usually one of them.

The mount also kept one last job number, although each state pool numbers its jobs from 1. It missed job 1 of a second pool, and
listed a mix. It now keeps a number per series. An open job in the default pool hides other pools even so. The mount therefore
reads the state pointer until its own job has written, and closes if a job of another series writes.

## Plans of earlier releases

Release 0.3.0 corrected about twenty rules. The first idea was to publish an earlier plan if its summary shows that none of
them applied: no snapshots, complete journals, and only findings from a short list. That cannot be sound. A journal that
was reset looks like a flushed one in the summary, a journal in inode 0x300 that the scan ignored leaves no record, and an
unrepaired root layout is the absence of a change. Planning again and comparing costs as much as `--restart`. So every
earlier plan is refused, which also removed the checks of format 1 plans for a missed pool or rank.
