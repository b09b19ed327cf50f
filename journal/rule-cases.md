# Every case of the decision rules

The manual has the main [decision rules](../docs/decision-rules.md) and those for [snapshots](../docs/snapshots.md). These tables have
each case, for whoever changes `src/rules` or needs the reason for an unusual result. Update them with the rules.

## Location and existence

| Case | Rule |
|---|---|
| Location | The highest version wins. Ties go to the strongest source, then the stored dentry that the own backtrace names, then the lowest parent, then the lowest name, bytewise. Only head dentries are claims. |
| A stored version exceeds its own fnode's | It may be damaged, so it is lowered below that of any copy with the same btime and a higher `change_attr`. An inode's only stored dentry takes the version of a journaled copy with the same btime, ctime and `change_attr`. |
| Invalid claim | A claim whose name is empty, `.`, `..`, longer than 255 bytes, or contains `/` or NUL, or whose parent cannot be a directory, never wins. With no other claim the inode goes to lost+found. |
| Only descendants contradict a dentry that the inode's own backtrace confirms | The highest version still wins, and the summary lists the case, since an earlier `cephfs-data-scan` resets versions. `--prefer-dentries` reverses it. |
| The same, but the descendants' version is lower, there are several ranks, and a journal is not complete | The dentry stays. A peer rank writes backtraces at the stale version of its replica, so the case is reported as `descendant-override` if that version is at least that of the own backtrace, or of every agreeing descendant. |
| A journal moves an inode away from its stored dentry, where a backtrace has a higher version | The journal wins if the inode has no btime, as after `cephfs-data-scan`, or with `--prefer-dentries`. |
| Known only from descendants' backtraces, or from a journal's clean context | The directory exists only if it is the winning parent of an inode that exists. |
| A stored fnode's version | It proves that the dirfrag has every earlier change, except those that the rank which reached that version has journaled since it got the dirfrag. Among those, the last event for a name decides, as in replay. A version above the journal's is damaged if the fnode has no later time than the journal's, and an earlier rctime or a lower `change_attr`. A split or merge restarts all three, so that does not apply if a readable event has exported the dirfrag since its last change. Without an mtime, it needs the lower `change_attr`. |
| Known only from a journal | The inode or hard link exists unless its dirfrag was stored at that version or later without it. A dirfrag with fewer keys than its fnode counts proves no absence. |
| Such a dirfrag lacks an inode with no object, which a journal moved away from its stored dentry | It goes to a surviving hard link. Otherwise it is deleted if the journals are complete, or goes to lost+found. |
| Such a dirfrag lacks a directory that has descendants | If a descendant has an object or a current stored dentry, the directory is linked at its winning claim. If only journals know the descendants or hard links in it, it goes to lost+found with them. |
| Such a dirfrag lacks the name of an inode that has objects | If every journal and every dirfrag outside deleted directories is complete, it goes to lost+found as `leaked`. Otherwise it may have been renamed, and keeps that name with `possibly-deleted`. A journal that starts with a reset by `cephfs-journal-tool` is not complete, nor is one with events that `event splice` has erased. |
| Only a peer rank's journal has a rename, and the leader's journal is not complete | The rename applies if it starts at the winning location, unless the inode has changed there since or is a file that has lost the object with its backtrace. It takes the name unless the destination's dirfrag or another inode's backtrace was written later, or a journal has a later record of that name. A dirfrag is not later unless its mtime also exceeds the one that the peer saw before the rename. If a split has reset that mtime, the ctime of its dentry at the name counts. A hard link is restored only if `nlink` counts it. A destination with no other record is an unknown parent. A hard link there is removed if the inode's ctime is later than the rename. |
| A peer's update that neither its journal nor the leader's commits, and both are complete | It is rolled back: the source dentry and the link counts are restored, and so is the ctime before a link or an unlink. A leader's journal that was reset is complete only from its first stamped event on. |
| A journal starts with a reset by `cephfs-journal-tool` | Its earlier entries do not apply. Those that are newer than their stored dirfrags, except those of a removed directory, are reported as `journal-damaged`. |
| A log segment starts with the subtree map of another rank, as after a wrong `journal import` | Its entries count as lost. |
| A journal ends within an entry that fills its last object | It counts as complete, as in replay, and is reported as `journal-torn`. |
| The journal of a rank that is not in, whose subtrees rank 0 has served since, as after `ceph fs reset` | It counts as lost. It only names and describes inodes that have objects and no other record. |
| An MDS has stored a change that is later than a journal's entries, at a lower version | A reset has discarded those entries. If the journal has no header, they are ignored. If its rank is not in, it counts as lost as above. |
| Other entries of a journal without a header | They apply. If they change a stored owner, mode or ACL, only the access that both copies grant remains, with `attributes-uncertain`. |
| Several inodes, one number: a file and a directory, or dentries with different btimes | A regular file keeps the number. Of two, that is the one that the backtrace names if the objects hold no more than its data, otherwise the larger, then the later. It becomes root's if a later file of another user has overwritten part of it. The others get new numbers, and no data objects. Of two directories, the earlier takes the entries that are older than the later one, unless their backtraces name that one. A directory takes its snapshots and snapshot dentries along. Each snapshot that includes it is reported as `snapshot-incomplete`, since snapshot dentries in other directories keep its former number. |
| The same, but a dentry has no btime, as those of `cephfs-data-scan` | It is a copy of the other inode, unless only one of them is a directory. |
| The same, but a client may have set the btime | They are one inode if a journal has the change or the rename. If a journal is not complete, so are two of one owner of which the later version has the earlier btime; that is reported as `inode-reused`. |
| A file's backtrace names a lost dirfrag of another user's directory, which no other record links it in | It was renamed, or its data is that of a lost file with the same number. It becomes root's, with `inode-reused`, if the journals are complete, the directory's `dirstat` counts an entry that no other inode claims, and its `rstat` does not show that to be a hard link. |
| The same, but the counts fit or a journal is not complete | It keeps the owner of its dentry, with `inode-reused`. After a journal loss, it becomes root's if it grows or changes its layout. It loses its group and other bits if it moves to that directory and further users can reach it there, as does a file that moves with `location-uncertain`. |
| The same, but the file belongs to root or to that directory's owner; or the directory is the root, has lost its attributes or has lost only a key | No counts are compared. The same restrictions apply, but a file of root or of that owner only loses its group and other bits if it grows. It gets `inode-reused` only if its access changes. |
| Null dentry in a journal | It cancels lower-versioned claims to its name. An inode whose newest claim is cancelled goes to lost+found. A journaled primary dentry likewise cancels an older hard link, even if its inode has moved on. |
| Two inodes, one name | A [purged file](../docs/decision-rules.md#purged-files) is last. Then the highest version wins, then the strongest source, then the lowest inode. The loser goes to lost+found with its subtree. A stored hard link takes the version that its fnode proves, and is removed if it loses. |
| The same, but the versions have restarted after a dirfrag's loss | A backtrace loses to an inode whose own backtrace has a higher version of the directory's inode. A hard link or a journaled dentry takes that inode's current version, if its leaf has the directory's last change and is still below the backtrace's version. After a journal loss, the mtimes must agree. In the root, they decide alone, and only for a primary dentry and complete journals. |
| Cycle | The edge with the weakest source is cut, then the lowest version, then the lowest inode. That directory goes to lost+found with its subtree, as does every 2,000th one of a longer cycle. |
| Unknown parent | It is rebuilt in lost+found and keeps its children. |
| Parent is not a directory | Its children go to lost+found. |
| Any change to an inode | Its new version exceeds every claim, and that of a hard link that becomes its primary dentry. Its fnode's version is at least that. A second recovery therefore changes no dirfrag and no data object. |

## Trust in data pools

A client can write any object or xattr that its key allows, and a data pool can hold the objects of an earlier filesystem.
A rollback of the metadata pool also leaves backtraces that contradict intact dirfrags, and those must win. So a backtrace is
distrusted only as follows. Xattrs inside a RADOS namespace are never read.

| Case | Rule |
|---|---|
| An inode with surviving metadata has a backtrace outside the first data pool, its own pool and any pool that those name | The backtrace is ignored. In one of the inode's `old_pools`, it still counts as an object of the inode. |
| The journals are complete, and a file's backtrace names another location but precedes the file | It is rewritten. It precedes the file if its object is older than the btime, or not newer than the ctime of a file that a journal created. No journaled rename may have that destination. |
| The same, but a primary snapshot dentry of the file has that location, and precedes the head's `first` | It is rewritten. The MDS can write the backtrace of a snapshot's inode, at a version above the head's. After a journal loss, this applies only if the backtrace has the version of that stored inode. |
| The journals are complete, a file's `first` follows some snapshot, and its backtrace names another location in a directory that is removed, or whose dirfrag is lost or is stored at that version or later | It is rewritten: it may be that of a removed snapshot's inode. If only backtraces know the directory, its own link is tested likewise. Whichever name wins, also after a journal loss, `location-uncertain` has the other. |
| The journals are complete, and descendants would move a directory | The claim counts only from the metadata pool, or from an object that is not older than the directory, and is in the first data pool or was last written by an MDS, which a deep scrub can hide. Otherwise it is reported as `descendant-override`. |
| The journals are complete, and only data backtraces add an entry to an intact directory | It counts likewise, and also from the pool that the directory's new files use. Otherwise the inode goes to lost+found as `backtrace-untrusted`. An empty root takes any entry, and a directory of root's with mode 0700 has no test of age. |
| A backtrace's version is more than 2^48 above the MDS's own records | The claim is ignored or, with no such record, counts as 2^48. The backtrace is rewritten; an ancestor's entry is compared with that ancestor's own backtrace. |
| Descendants' backtraces name a file as their ancestor, and its attributes survive | They do not move it. |
| A descendant's backtrace would move a directory to the name of another, whose stored dentry shows that it had the backtrace's next lower inode at that version | The ancestor's number is damaged. The claim is ignored, and reported as `descendant-override`. |
| A backtrace outside the first data pool has an unknown encoding | It is corrupt. |

## Deletion and hard links

| Case | Rule |
|---|---|
| The winning claim is in a stray directory, or a purge queue or journal says that the inode is deleted | If objects or children remain, it goes to lost+found and is not purged. Otherwise its dentries are removed. |
| The journals are complete, an inode has no object and no hard link, and its parent is deleted or a later journal entry removes or replaces its dentry | It was purged, so its dentries are removed. Such a directory stays only for a descendant that exists. |
| A stray, or an inode with no claim, has surviving hard links | The link with the lowest parent and name becomes the primary dentry. If its newest `nlink` is 0 or it is queued for purging, the links are stale and are removed. |
| A stray whose `nlink` counts a hard link that is lost | It goes to lost+found as `links-lost`, not as `deleted`. A stray file whose `nlink` is lost goes there as `unlinked`, unless its deletion is recorded. |
| Only an import event has a hard link | It counts as journaled if `nlink` counts all such links, or is lost. |
| A stray that a snapshot needs | It stays. |
| A purge queue item is older than the btime of a stored, linked inode | It is of an earlier inode, and is ignored. |
| A purge that a rank which is not in has queued or journaled | It is ignored for a stored, linked inode with objects, if rank 0 has served the whole tree since or has a damaged journal, or if later changes contradict that rank's journal. It is reported as `possibly-deleted` unless rank 0's journal is complete. |
| A hard link to nothing, to a directory, or inside a deleted directory | It is removed. |
| An entry of a deleted directory has objects, and a journal is not complete | It may have been moved out, so it goes to lost+found as `unlinked`. |
| Only backtraces put an inode into a deleted directory, and a journal or a live directory is not complete | Likewise. |
| `nlink` | It becomes the number of surviving names. |

## Purged files

A file whose unlink is lost can have a dentry and no data. If its objects show a purge, it loses every name, and goes to
`lost+found/deleted` with its attributes. Its snapshots keep it. The finding's detail gives the other possible cause.

| The objects | It counts as purged if |
|---|---|
| Object 0 is a whiteout, and no object has data | Always |
| Only an empty object 0 remains, or that of a striped file and whiteouts | A journal is not complete, the file has a size, and object 0 has a clone. A file that was ever truncated also needs a hard link, a snap realm or `old_inodes`: the MDS empties no other. |
| None | A journal is not complete, the file has a size, and its PG is not known to have lost objects. Its dentry must be stored, with no backtrace write pending, unless only a peer rank has its last rename. |
| None, and a purge queue has an expired item for it | A journal is not complete, the file has a size, and the item is not older than its btime. |

## Attributes and data

| Case | Rule |
|---|---|
| Attributes survive in a dentry or journal | The newest copy is kept, with every field and unknown trailing byte. |
| Attributes are lost | The inode belongs to root, with mode 0600 or 0700. That includes a lost root directory. Times come from its objects. The audit log gives a likely owner as a hint: the most common one among a directory's entries, or else that of the nearest ancestor below the root. |
| `cephfs-data-scan` has injected the newest copy, and no client has changed it | Each recovery reports it as `attributes-lost`. The attributes stay, also with `--infer-owners`, since the filesystem may have been in service with them. |
| A directory's attributes are lost, and it has alternate names or encrypted files, or an ancestor is case-insensitive or encrypted | The audit log reports `name-encoding-lost`. The entries keep their stored and alternate names. |
| `--infer-owners`, for a file with one name | It gets mode 0600 and the owner of an ancestor that nobody else may search, unless another user owns a directory in between. A file of another user that root or the owner moved there cannot be told from the owner's. |
| `--infer-owners`, for a directory | It gets mode 0700 and the one user who owns its whole subtree, hard links included, and any such ancestor. It stays root's if it is the root, has more than 100,000 directories or 10 million entries below it, or, with no such ancestor, would let that user remove an inode of unknown owner. |
| A directory's attributes are lost, and it has no `layout` xattr | If the files among the nearest 64 entries below it share a layout that it would not inherit, it gets that layout. If that would replace the RADOS namespace of an intact ancestor, it is only reported. |
| The same, but it has that xattr | The MDS does not rewrite the xattr when the layout changes. Those files overrule it if they all agree, or the directory's own three youngest do; their ctimes must show no rename, and a backtrace below the directory must be newer than the xattr. A difference is reported as `layout-inferred` in either case. |
| A directory's layout is neither empty nor valid | It keeps a usable pool and RADOS namespace and gets the default striping, or else is removed. It is reported as `layout-inferred`. |
| A directory's layout names a deleted pool | It gets the first data pool, keeps its striping and RADOS namespace, and is reported as `layout-inferred`. |
| A dentry is written in a case-insensitive directory | It keeps its alternate name, or takes that of the hard link that it replaces. Without one it is listed case-folded. A name from a backtrace is reported as `name-encoding-lost`. |
| An empty file's attributes are lost, and the MDS map enables inline data or another file has some | It is reported as `data-uncertain`, since its contents may have been in its dentry. |
| A file with inline data has data in its objects, and a journal is not complete | A client has moved the contents there, so the inline data is dropped. If an empty object has a higher `truncate_seq`, the inline data stays, with `data-uncertain`. |
| A file below an encrypted directory loses its attributes | Its data counts as lost, since its fscrypt context is. |
| A damaged fragment has fewer entries than its newest surviving count | The audit log reports the difference as `entries-missing`. After the loss of a journal, that count can be the inode's `dirstat`. It is `entries-uncertain` if lost renames or the directory's deletion can explain it. |
| Type, if attributes are lost | An inode with data or a backtrace in a data pool is a regular file. Against evidence of a directory, only the default RADOS namespace of the first data pool counts. It is a symlink if it has the `symlink` xattr of Ceph 17 and later, and a FIFO or socket if a hard link says so. |
| Data lies beyond the recorded size | The size grows, unless the object has an older `truncate_seq` than the inode, or the MDS has emptied the file as a stray that only snapshots use. An object beyond `max_file_size` is `data-unreferenced`. |
| The same, but the journals are complete and the file is closed | It grows only if something changed after its record, as after a rollback of the metadata pool or a journal reset: a backtrace is newer, or a client wrote the object after the file's mtime. For object 0, that write must precede the failure of the last MDS. If a client has ever set the times, the bound is the ctime. Other bytes are `data-unreferenced`. |
| A truncation was in progress | Only an object that has its `truncate_seq` grows the size. Rank 0's fresh journal gets a `truncate_start` event, so the MDS trims the objects after reopening and snapshots keep their data. Until then, each recovery reports it and writes the event again. |
| An object has a higher `truncate_seq` than the inode | The size follows the data. Only object 0 and the last objects are examined, unless a journal is not complete and the file has holes. |
| A file's size changes or is rebuilt | The mtime and ctime rise to the newest mtime of its objects, as in the MDS's file recovery. |
| It was open for writing and keeps its size | It may have been closed since, so only a write of data raises the mtime. Object 0 counts only if its last writer is a client in `client_ranges`, or a client that wrote before the last MDS that served clients failed. If a client has ever set the file's times, only objects that are newer than the ctime of the earliest record with that `time_warp_seq` count. An empty object counts if the file has other data. `mtime-uncertain` reports a later mtime that does not count, and that of an empty object 0 without a backtrace, which a read can create. |
| A deep scrub has replaced the last writer of object 0 | For the size and the mtime, that writer is a client if the object has no backtrace, and otherwise an MDS. |
| An fnode has a newer mtime than its directory has accounted for | It becomes the directory's mtime and ctime. |
| The size changes or is rebuilt, or object 0 is a whiteout | The inode gets the highest `truncate_seq` of its objects and whiteouts, so that later writes are stored. It gets a higher one if the file has no data, or to hide foreign data. In an erasure-coded pool, that could damage a full object, so foreign data beyond one is hidden only if two files have the inode number. |
| The same, and an object of the set in which the file ends has a lower `truncate_seq`. The pool is erasure-coded, or that object does not have exactly its share of the size | The MDS truncates that set to the file's size after reopening, with `truncate-scheduled`. Otherwise the OSD would do so in the first write, and could zero the rest of the last stripe or leave a wrong CRC. Either way, that set loses its bytes beyond the size. |
| A file's layout | A `layout` xattr in the file's current pool wins if it is newer than the attributes, or if the objects fit it exactly and contradict the attributes. A file whose pool was copied and deleted keeps its striping. |
| An empty file has data only in another pool or RADOS namespace | The layout follows the data if the attributes are lost, or if a journal is not complete. A file that leaves a RADOS namespace of its own belongs to root, with `data-uncertain`. Its striping is then reported as `object-size-inferred`, as it is if such a file has become sparse. Otherwise the objects are `data-unreferenced`. |
| No layout survives, or an object exceeds the recorded object size of an empty file | The object size is that of the largest object if the next index exists too, and the size is a power of two or that of all objects but the last. Otherwise it stays, or rises to the power of two that holds the largest object. A changed size is reported as `object-size-inferred`, as is each file with no layout and an object after the first. |
| A PG is known to have lost objects | It lacks an object 0 that the MDS had written, of a file that no journal removes. Or it is empty, and either two stored files have their object 0 there or the pool has too many objects for that to be chance. The last rule also covers a PG of an earlier `pg_num`. |
| Object 0 of a nonempty file is absent | `data-missing` if the MDS had written it: no journal has that write pending, and the journals are complete or the first data pool has its copy. Otherwise `data-uncertain`, whose detail says if its PG seems to have lost objects. |
| Object 0 of a nonempty file has no data, no backtrace, no `layout` xattr and no `truncate_seq` | It counts as absent: `cephfs-data-scan` creates such an object in place of a lost one. |
| No object of a nonempty file has data, a journal is not complete, and there have been snapshots | `data-uncertain`, unless it is a [purged file](../docs/decision-rules.md#purged-files). |
| Object 0 of an empty file or a symlink is absent, and a journal is not complete | `possibly-deleted`, unless a journal has the backtrace write pending. A rename may have replaced it. |
| A file has lost its attributes and all its objects, and the first data pool has a copy of its backtrace | It is empty, and `data-uncertain`. |
| Another object within the size is absent | If its PG lost objects, or a [replaced job](../docs/job-replacement.md#evidence-for-the-new-job) listed it, it adds to `data-missing`, or gives `data-uncertain`. Otherwise it is a hole. Beyond a file's first 4,096 absent objects, the count is an estimate. |
| A backtrace names another location or pool, or is older than another backtrace's claim to another location | It is rewritten, since the journal that had that write is reset. |
| A backtrace is written | The `layout` and `symlink` xattrs are written with it. |
| A file is reported as `data-missing` or `data-uncertain`, or is purged | The xattr `nsrebuild.data_missing` of its object 0 lists the absent objects. Each later recovery reports those that are still unwritten. |
| An empty object with no backtrace and no link | It is counted and never linked. |

## Fragments, snapshots and tables

| Case | Rule |
|---|---|
| Fragtree | The recorded one is kept if only its leaves have keys. Otherwise the objects with the highest fnode versions become leaves. Entries move to their leaves, and other objects are removed. |
| Fragmented root | Its fragments are merged, since an MDS cannot start on one from a reset journal. |
| Rebuilt fragment | It is split if it would exceed 10,000 entries. |
| Statistics | They are recomputed for each changed directory and its ancestors. |
| Snapshot dentries | Stored ones keep their bytes. Those that only a journal has are stored. [Snapshots](../docs/snapshots.md) has the rules for copying and rebuilding them. |
| Snapshots | The snap table is rebuilt from the directories' realms. A snapshot that only the table has is restored if its directory exists. No snapshot id is reused. |
| Inode tables | Every block of 2^20 numbers that any evidence names is marked used. |

## Snapshots

| Source | Gives |
|---|---|
| Snapshot dentries, `old_inodes` and realms, in dirfrags and journals | The exact view. Stored ones keep their bytes. |
| The snap table, with its events in rank 0's journal | Names, ids in use, and removals |
| An object's snap set | Its size in each snapshot, and the snapshots that precede it |
| The backtrace on a clone | The file's name when the clone was made |
| A whiteout | The clones of an object that was removed, by a purge or by damage |
| A purge item | The snapshots that keep the file's data |
| The OSD maps that the monitors keep | Removed ids, and the time of each removal |

The scan reads the snap set of each object 0, and each of its clones, only if the snap table, a pool's `snap_seq`, the
manager's statistics or a sample of 256 objects per pool shows a trace of snapshots. That is one more operation per file
through librados; the object class passes only the objects with clones to the agent. The planner reads the snap sets of
the other objects only for the files that it repairs. Through librados it also stats each later object of a deleted file, which may still have data.
With 30 snapshots, 1% of the files replaced after each, and 8 objects per file, a plan takes 6.5 operations per live file through librados, and 0.26
from the devices (`test_operation_counts.py`, 600 files).

An entry is inferred only where a record is shown to be missing: a journal is damaged or was reset, a dirfrag or a key is
lost, or a backtrace, an object or a second stored dentry is newer than a dentry that no journal updates.

| Case | Rule |
|---|---|
| A size or an mtime changes | Snapshots keep the recorded attributes. After a journal loss, a snapshot whose clones contradict them gets the clones' size. The clones are read if the head's objects contradict them too, or a whiteout extends beyond the recorded size. |
| A directory's statistics are repaired, or a file with a realm was open for writing | It gets an `old_inode`, as in journal replay. The MDS does not journal the one that a later rename or unlink makes, so a failover would alter those snapshots. |
| A rename is known only from a backtrace, or an unlink only from a purge item | Snapshots keep the old name, and the new name is in none of them. A surviving snapshot dentry, a peer's dentry at the destination or the purge item dates the change instead. |
| A file's dentry survives, and its objects are whiteouts | It keeps its name and attributes, and is reported as lacking data. A whiteout does not prove an unlink. |
| A file that only snapshots have lacks object 0, or a snapshot's size includes an absent object whose PG lost objects | It is reported as `data-uncertain` in those snapshots. |
| A hard link becomes the primary dentry | It keeps its `first`, and so its snapshots. It gets an `old_inode` for them, and its other names in those snapshots are remote dentries. |
| After a journal loss, a directory's newest copy is another rank's replica | It takes the `old_inodes` of an older copy, and stays in the snapshots of its stored dentry. Snapshots without an `old_inode` are uncertain. If a stored dentry has another owner, group or mode, the directory belongs to root in them, with owner-only permissions. |
| After a journal loss, no record names a file that has clones | It is in no snapshot. Those that its clones list are uncertain. |
| A file's dentry is lost | It is in each snapshot that does not precede its objects, with the size of that snapshot's clones. If it has hard links, it joins the global realm. Without a `layout` xattr, it gets the layout of its newest snapshot dentry or clone. |
| A dirfrag is lost | A file that was deleted or renamed since a snapshot returns to it under the name on its clone. So does a removed directory. A later journaled dentry of the name ends it. If a surviving hard link has the file in that snapshot, the name is only reported. |
| `--infer-owners` gives an inode an owner | It stays root's in the existing snapshots. |
| No surviving dentry leads to a damaged inode in a snapshot of its realm | That snapshot is not incomplete. It is uncertain if a journal is damaged, which may have had such a dentry. |
| A journal has a whole directory that its rank has not exported since, and the dirfrag has no dentries | No dentry is lost. If a journal is damaged, its snapshots are uncertain, or incomplete if the object is absent. |
| A dirfrag is lost, and had a directory that was renamed | It returns only under an earlier name, in a directory that the snapshot shows and that is not below it. |
| An inode moves, or goes to lost+found | Its realm lists the snapshots that it had. |
| A snapshot contains a directory whose realm lacks it, because the directory was moved below a newer one | If the plan has other changes, the realm gets the snapshot. Otherwise the MDS would discard its dentries. |
| An MDS renamed or removed a dentry, or raised its `first`, without copying it, and no journal is damaged | No copy is inferred. |
| A dentry is removed or replaced after a journal loss, or is the older of two stored primary dentries | It stays in each snapshot that has no surviving copy of it, up to the `first` of the name's next journaled dentry or the inode's newer one. It is left out of a snapshot that the inode's own realm or purge item lacks. |
| After a journal loss, a journaled primary dentry is older than the inode's newest one | The same, unless its intact dirfrag was stored later. The entry is root's alone if no `old_inode` or hard link has the snapshot's attributes. |
| A file has moved to another directory, and a snapshot gets a copy of its former dentry | The copy is never larger than that dentry: further bytes may have been written at the new location. |
| After a journal loss, only a peer rank has a rename to a name that the inode has left again | That name is reported for the snapshots that may have had it. |
| A file was open for writing, and has `mtime-uncertain` | Its snapshots are uncertain only if a journal is damaged. |
| After a journal loss, a file's realm lacks the snapshots of a removed hard link | It gets them, so that they keep the file after its last unlink. |
| A file has hard links but no global realm, and an ancestor has lost its attributes | It joins the global realm. The ancestor may have been a subvolume, and has lost `ceph.dir.subvolume`. |
| A remote snapshot dentry refers to an inode that has no dentry | If a snapshot shows that dentry, or a journal or dirfrag is incomplete, the inode is rebuilt in `lost+found/deleted`. Once it is removed there, the MDS keeps it as a stray. |
| An inode lacks the `old_inode` or `oldest_snap` of a snapshot dentry, as in the journal event of a rename | It gets them, so that those snapshots keep it when it is deleted. Journal replay does not add them. |
| A realm or an `old_inode` has a value that no MDS writes | It is corrected. A snapshot gets the id that the snap table has for its name and time. |
| Two dentries of one name overlap | A range that an MDS recorded wins over a copied one, and that over an inferred one. |
| `first` is no snapshot id, or exceeds every id of a snap table that lacks no update | It follows the surviving snapshot dentries and the clones. |
| The OSD map or the snap table shows a removal that a realm lacks | The snapshot is dropped. |
| After a journal loss, a complete snap table lacks a snapshot, and has a later removal than the realm | The snapshot is dropped if the monitors have trimmed a removal of a higher id, and no object 0 has a clone for it. |
| A snapshot's creation is pending in the snap table, and a journal has lost entries | It counts as committed. |
| After a journal loss, a complete snap table has another name for a snapshot | The table's name wins, unless the rename is still pending there. |
| Two snapshots of a directory have one name | The older one is named `NAME.ID`, and is uncertain. |
| The OSD map lists an id as removed, but a complete snap table has it, or the snapshot is newer than that map | The id was reused, after a reset of the table or in a pool that RBD has used. The snapshot is kept, and is uncertain. |
| The monitors have trimmed the OSD map of a removal that nothing else records | Each older snapshot without clones is uncertain. |
| A removal is only in rank 0's journal, or only in a realm | The table keeps it, so that the OSDs trim the clones. |
| The snap table or some of its updates are lost, also by a reset of rank 0's journal | It is rebuilt from the realms and skips 2^20 ids, so that no id is reused. |
| A clone has an id more than 2^24 above every id in the metadata | It is ignored, since any client can write one. |
