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

## The rules in full

`--restart` first discards the corrupt keys of a job's state. If its log has one, the undo images count as unreadable.
Corrupt parameters are rebuilt from the MDS map, without the job's options, so repeat those. An MDS then counts as having run,
unless the job still holds the interlock.

If the writes stay:

- If only a mount's writes prevent the rollback, each planned object is rolled back unless its directory is switched or a mount has claimed it. That
  needs planner revision 5 or later, and the original control object.
- The mount's interrupted operations are completed. If an MDS may have served clients, that includes no truncation
  and no object that has changed since. These operations were never acknowledged.
- A half-done reset of the journals and purge queues is completed, except for a rank whose logs were written since.
- The findings of the published part are only in the old job's audit log: use `--job N`. The new job's summary shows the
  old plan's losses after its own, and `report` and `explain` include the findings that still apply: those for snapshots,
  and, in the subtrees whose publication began, those for removed links and for inodes that still exist, at their current paths, except a move that a later job has decided differently.
  A finding in a directory that the old job did not commit says `unconfirmed`: check that inode yourself.
  New options, such as `--infer-owners`, do not apply to that part.

The move log is written again from the job's runs, in case it is damaged, and again before each later job's scan. A job that has lost its job object or its control
object is replaced too, and its writes stay; without the control object, `undo` and `cleanup` refuse it. A finished job stays finished. A job that has lost
one of the mount's orphan directories, or has a corrupt entry in one, is stale, and its replacement restores that from a copy.
If the copy is corrupt too, the inode is restricted to root, with `attributes-lost`.

### Evidence for the new job

The new job reads these records of the earlier jobs, back to the last repair that an MDS has served. It needs their plans only for their findings. In
the audit log they are journal claims with the source object `earlier job`.

| Record | Effect | Unless |
|---|---|---|
| A dentry in the move log that is at neither its source nor its target | It counts as journaled at the target. Of several jobs' targets, the latest applies. | A dirfrag or journal has a copy of the inode as new as the removed one (newer, if that had a tie), a client has deleted the inode, or an MDS has run since the job or a successor published the target directory. If the dentry lost its name in the successor's plan, its directory in that plan counts as the target, also in the next row. |
| Such a dentry after an MDS has run | It becomes accessible to root only, since a client may have changed it. Its finding `attributes-lost` has the logged owner and mode. | The job's plan or a later job's scan shows that no MDS has written either dirfrag, or the parent of an absent target. Or the job had published the source directory, no journal had the inode, and the target was not written by both a job and an MDS. A later job without its control object counts as having written it. |
| An owner that an earlier release inferred | The inode becomes accessible to root only, with `attributes-lost` if its group or mode was set since. | It has another uid now or had one when a later job scanned, or a later job has published the revocation. |
| A file with the finding `deleted` that has no object after an MDS has run | Its dentry in lost+found is removed, since the MDS has purged it. | A client or the mount has changed the inode since. |
| An inode with that finding, if the mount has written | Its item in a purge queue applies only to its hard links and snapshots, so the mount's changes stay. | The job had not linked it, or an MDS has run. |
| An inode with that finding, of which the job has written a dentry or a backtrace | Its journaled hard links do not return. | An MDS has run. |
| The unwritten primary and snapshot dentries of an inode that gets a snapshot dentry | They count as journaled, if the job has written another dentry of the inode or its move is inherited. | An MDS has run, part of the plan is unreadable, or a later job has begun its own repair of the inode. |
| A directory that is switched or committed, or that the mount changed | Its stored dentries keep their names against every other candidate. | An MDS has run. |
| A directory with the finding `attributes-lost` | The rules for other inodes treat its attributes as lost. | It has group or other permissions now. |
| The ranges of the data pools that have lost objects | They count as damaged PGs. | An MDS has run. |
| A directory with that finding that the job has linked and not committed | It still counts as deleted. | An MDS has run, or its dentry has changed. |
| An inode that the mount unlinked | A surviving hard link becomes its primary dentry. With none, it goes to a stray directory, and the MDS purges it. | An MDS has changed the inode since. |
| A directory that the mount changed | Its stored dentries outrank the journal's null dentries. | A journal has a newer copy of the inode. |
| The finding `entries-uncertain` | The directory does not get `entries-missing`. | More entries are missing now, or an MDS has run. |

It also takes over their [ambiguous clients](../docs/publication.md#the-client-check), also from an undone job, but not their answer.

A publication and its rollback keep an object's mtime, but make nsrebuild its last writer. So the new job also takes these records from
the newest earlier job with a plan, even an undone one, unless an MDS has run since:

| Record | Applies to |
|---|---|
| The last writer of a file's object 0, if it decided the [size or mtime](../docs/decision-rules.md) | That object, while it has the same mtime, size and `truncate_seq` |
| Journal entries that a stored dirfrag contradicted | Contiguous entries of that rank with the same end offset and newest stamp |

The new job also compares its listing of the data pools with those of that job and of any later ones. An object that has disappeared is
lost, unless a mount truncated it away. Its file gets `data-uncertain` or `data-missing`, also if the object lay beyond a size that may be
outdated. Later successors inherit these objects.

### Cleanup

Once an MDS has served a job's repair, `cleanup` replaces the corrupt records of the earlier jobs. While an MDS holds a rank, it also deletes
the state of an interrupted `verify`.

Any command that finds a partly deleted job finishes the deletion, if its key may write to the state pool, and
ignores that job.
