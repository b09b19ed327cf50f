# Telling lost objects from holes

**Problem.** After one data PG's objects were removed, the only finding was `backtrace-missing`, "repaired", and the new
backtrace hid the loss from a scrub.

RADOS keeps no record of an absent object, and an inode none of its holes. An absent last object proves nothing either,
since `ftruncate` extends a file without a write. Object 0 differs: the MDS creates it for every file.

| Option for later objects | Result |
|---|---|
| Report every absent object within the size | Every sparse file of a healthy filesystem is reported |
| Report those in empty PGs | Misses a PG that got new objects since, and misfires in small pools |
| Report those in PGs that lost an object 0 | Misses pools of few large files |

The last two are combined. An empty PG counts only where chance would leave one empty with a probability below 0.001.
Damaged PGs are known only after `resolve-inodes`, so that stage emits a record for each file with a hole, and
`check-objects` runs only if something suggests a loss. A file without holes pays one comparison.

0.1.0 also erred the other way: it called a new file lost that had only been extended. While a journal has the backtrace
write pending, or may have had, an absent object 0 is now uncertain.

## A purged file marked its PG as damaged

Feature seed 7029, without damage, reported the holes of a sparse file as `data-uncertain`. A symlink had been unlinked and purged on a rank that
then stopped. Its stored dentry remained, and rank 0 had journaled only the null dentry. Names are resolved after the PGs are judged, so its
absent object 0 counted as a loss.

| Option | Outcome |
|---|---|
| No file without objects marks a PG | Rejected: small files are what reveals a lost PG that has been refilled |
| Judge the PGs after the names | Not tried: purged files must be known before, since they lose every name conflict |
| Look for a later null dentry in the parent's evidence | Chosen. Only a file whose objects are all lost pays that lookup, and directories are cached |

## After a change of `pg_num`

A tester, a model, merged or split the PGs between the loss and the scan, and the files had no finding. After a merge the empty range is part of a PG, and after a split each part
has too few expected objects. But the range survives any `pg_num`, so each aligned range without a file object is judged by the same probability, at its own length.

| Option | Outcome |
|---|---|
| Exact gaps between neighbouring objects, in the scan | Rejected: a hash of every name, and the result would depend on how the listing was paged |
| The scan records which thirty-seconds of each PG are empty | Chosen. Only a page that crosses a boundary is hashed. A merge by more than 32 hid a lost PG |
| Finer slices in the scan | Rejected: the shortest significant range follows from the object count, which is not known yet, and a sparse pool would fill the counters |
| A stage over the manifests, with slices of exactly that length | Chosen for a pool whose PGs have ever merged, if the scan's slices were longer. It hashes each name once |

Tests: `test_merged_lost_pg.py`.

## After the repair

Leaving object 0 absent would let a scrub find the file again. But the filesystem would not scrub clean, and the MDS
finds the target of a hard link through its backtrace. So the backtrace is written with a marker xattr, and each recovery
reports the file until object 0 has data again.

The first marker was a flag, and only `data-missing` set it. An uncertain file was then forgotten once its object 0 existed
or its PG had new objects. Setting the same flag would have turned "uncertain" into "lost" in the next recovery. The value
now holds the certainty and up to 256 object indexes, beyond which it covers every absent object. The scan still reports
only that the xattr exists, and `check-objects` reads the value.

## An object that is lost during a job

**Found by** `test_recovering_pg_is_compared_without_a_manager`, once it went on after the refusal. RADOS deleted an unfound object 1 after the
plan. The job was stale and named the object, but its successor took it for a hole, so the file had 64 KiB of zeros and no finding.

**Cause.** The replaced job's listing is the only record that the object existed, and no successor read it.

| Option | Outcome |
|---|---|
| Inherit the object that made the job stale | Rejected: the refusal names only the first change, and `--restart` or a changed MDS map replaces a job without a comparison |
| Count that object's PG as damaged | Rejected: it reports every hole in that PG, although the lost objects are known |
| Look up each incomplete file in the earlier job's evidence | Rejected: the file is not incomplete if the lost object had set its size |
| Subtract the new scan's manifests from the earlier job's | Chosen. Both are in hash order, so a task holds one page of each, and reads no filesystem object. A first job pays nothing |

The difference is the dataset `lost_objects`. Each job copies its predecessor's, so a chain needs only the newest job with a plan, and the loss marker
takes over after a repair. `check-objects` treats such an object like one in a damaged PG. If it lay beyond a size that may be outdated,
`resolve-inodes` reports it. A mount's truncations are excused by their marks in the control object.

**What failed.** At first a lost object 0 also overruled the verdict that a file without objects was purged. The check of the plan does not read the dataset,
and corrected that. Such a file still goes to `lost+found/deleted` after a journal loss, with a finding at its path that names both causes.

**Undecidable.** After an MDS has run, a client may have punched a hole, which removes an object and changes no `truncate_seq`, so nothing is
inherited. With snapshots, a later object that was only listed may have been a whiteout, which trimming removes. Within the size it is reported, so
the finding is `data-uncertain` and not `data-missing`. Beyond the size it is reported only if the planner had read it.

**Tests.** `LostObjectTest`: 7 of its 9 cases failed before the change, and the other two require that there is no finding.

## A leading hole was reported as `data-missing`

**Found by** the feature workload, seed 83063 on Ceph 16. A file in the second data pool was written only beyond its first object. Its
dentry was stored, its backtrace was not, and the journal with that pending write was lost. Other files had lost objects in the PG of its
object 0.

**Cause.** After a journal loss, an absent object 0 counted as lost if its PG had lost objects, or was empty and lacked those of two files.

**Fix, for the other data pools.** The MDS writes a backtrace together with its copy in the first data pool. If the copy is absent, and its
PG is neither empty nor known to have lost objects, that write had not happened. The finding is then `data-uncertain`, as it is when a
journal has the pending write.

**Cost.** If both objects are lost with a journal, and nothing shows the loss in the first pool, the finding is `data-uncertain` too.

**Undecidable in the first data pool.** These histories leave the same dentry, no object 0 and no journal:

| History | Right finding |
|---|---|
| The file starts with a hole, a split stores its dentry, and the journal is lost before the MDS writes the backtrace | none |
| The file starts with data, everything is flushed, and the journal and the PG of object 0 are lost | `data-missing` |

The inode's `backtrace_version` is set when the write is requested, so it is the same in both. At first the finding assumed the loss, and only
its detail mentioned holes, because the summary would otherwise count no lost bytes after the loss of a journal and a data PG. That stated a
guess as a fact: 40 intact sparse files were counted as lost data. Both histories now give `data-uncertain`, which the summary counts as
"may have lost data". The detail says that the PG seems to have lost objects, and the loss marker keeps that for later recoveries.

**Tests.** `AbsentBacktraceCopyTest`, `AbsentFirstObjectTest` and `test_unwritten_first_object.py`.

## The same in a second data pool

**Found by** a tester, a model, who ran the fix of [A leading hole was reported as data-missing](#a-leading-hole-was-reported-as-data-missing) with a nearly empty first data pool.

**How it showed.** After a journal loss, intact sparse files in the second data pool got `data-missing`. No data object was lost.

**Cause.** `is_backtrace_unwritten` draws no conclusion from an absent copy in an empty PG of the first data pool, even if that pool has
too few objects to fill every PG. The sparse files themselves then make the empty PGs of their own pool count as damaged.

**Undecidable.** These histories leave the same dentries, empty PGs in both pools, and no journal:

| History | Right finding |
|---|---|
| Sparse files are created, a split stores their dentries, and the journal is lost before the MDS writes their backtraces | none |
| Files with data are created and flushed, and an OSD is lost with the journal and those PGs | `data-missing` |

`EmptyPgOfTheFirstPoolMayHaveLostTheCopy` is the second. Both now give `data-uncertain`.

**Test.** `test_unwritten_object_in_second_pool.py`.
