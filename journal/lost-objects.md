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

## After the repair

Leaving object 0 absent would let a scrub find the file again. But the filesystem would not scrub clean, and the MDS
finds the target of a hard link through its backtrace. So the backtrace is written with a marker xattr, and each recovery
reports the file until object 0 has data again.

The first marker was a flag, and only `data-missing` set it. An uncertain file was then forgotten once its object 0 existed
or its PG had new objects. Setting the same flag would have turned "uncertain" into "lost" in the next recovery. The value
now holds the certainty and up to 256 object indexes, beyond which it covers every absent object. The scan still reports
only that the xattr exists, and `check-objects` reads the value.

## An object 0 that only looks present

`cephfs-data-scan scan_extents` writes its results to xattrs of object 0, and so recreates a lost one empty. 0.2.0 then saw a hole
and a missing backtrace. No client or MDS leaves an object with no data, no backtrace and no `truncate_seq`, so it now counts as
absent. Without the last condition, a new file that was truncated to 0 and written at a later offset would be reported. An empty
file is exempt, or one removed xattr would mark its PG as damaged.

## Files that a lost rename replaced

Six kinds of file were replaced by a rename on 16.2.15, and the journal was deleted.

| Older version | 0.2.0 | Now |
|---|---|---|
| Nonempty, and purged | Zeros with `data-uncertain`, which no total counted | Counted as "may have lost data" |
| Empty, a symlink, or stored while it was open and empty | Back, with only `repaired` findings | `possibly-deleted`: its object is gone |
| Hard-linked and in a snapshot, so that the MDS emptied it | Zeros with no finding | `data-uncertain` |
| Still open, so not purged | Back with no finding | The same. Nothing connects it to the newer file, so the summary says that this can happen |

A file that was only extended looks like an emptied one, so that rule needs a lost journal and a filesystem that has had
snapshots. The first version took the latter from the survey of the pools, which uses lagging statistics: the result would have
depended on timing.

The expired items of a purge queue could prove such a deletion. That was not built: they last only until their object is trimmed.

## Inline data

An empty object with a backtrace is an empty file, a symlink before Ceph 17, or a file with inline data. The MDS map's
`inline_data` shows the last risk. It can be turned off or lost with the map, so any surviving inline file counts too.

## Counting missing entries

A count is older than a lost journal, so a deficit can be a lost entry, a rename or a deletion. The lab's damage loses no file,
and 0.2.0 reported 101 missing entries for it. On a site, 264 of 886 were in deleted directories.

| Option | Result |
|---|---|
| Call every deficit uncertain after a lost journal | True, but hides the lost hard links of a quiet filesystem among the cases to review |
| Match each renamed inode to its source | A rewritten backtrace and a lost dirfrag leave no record of the source |
| **Compare each deficit with the sum of all surpluses** | Chosen. It costs one counter, and moves the finding one stage later |

A count that is newer than every stored fragment shows entries that the lost journal created, and is not offset. A wrong guess
was that a filesystem without renames has no surplus: the new `/lost+found` is one, and hid a missing entry.

Entries that were created after the newest surviving count are in no total. On that site, 866 were reported where 2,012 were
missing, so the summary says "at least".

## Review: infer only what was lost

None of these rules overrides an attribute or a name; each only reports. [File recovery](file-recovery.md#review-infer-only-what-was-lost)
has those that do.

| Rule | What shows a loss | Verdict |
|---|---|---|
| An absent object 0 is `data-missing` | The MDS is known to have written it | Kept, and extended to a recreated object |
| Otherwise it is `data-uncertain` | Nothing, if a complete journal has the write pending | Kept: that file's data can be lost too, and an extended new file is rare |
| A PG has lost objects | An object 0 that existed, two that may have, or an empty PG that chance does not explain | Kept |
| A later absent object is reported | Its PG has lost objects | Kept. Elsewhere it is a hole |
| The loss marker repeats a finding | An earlier recovery's finding | Kept |
| An encrypted file's data is lost | Its attributes are lost | Kept |
| A deficit is `entries-missing` | A damaged fragment, or a lost journal | Narrowed: see above |
