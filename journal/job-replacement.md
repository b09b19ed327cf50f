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
