# Sizes, layouts and times

**Problem.** With intact journals, a file that was overwritten in place kept its old mtime, so backups skipped it. A file
of 40 MiB in 16 MiB objects came back as 16 MiB of wrong bytes after a lost journal, where the stock tools recover it.

## Times

The MDS probes every object of a file that has `client_ranges`, and takes the newest mtime. nsrebuild read only object 0
and the last object set.

| Option | Result |
|---|---|
| Read every object of every file | 2 to 19 times the reads, and each rename would look like a write, since a backtrace write sets object 0's mtime |
| Read every object if the file was open for writing, changes its size or has lost its attributes | Chosen. Intact files cost nothing more |

A wrong guess was that a clean unmount often leaves `client_ranges` behind, which would have required the open file table.
On 16.2.15, none of five files of unmounted clients had them, and the one file of a mounted client did.

Nothing recovers the mtime of a one-object file whose dentry is lost and whose backtrace was written after its data. The
result is late, never early, as with the stock tools.

Directories had the same fault: the mtime of a subtree root stays in its fnode until the MDS gathers it, and a reset
journal no longer asks for that.

### After a lost journal

0.2.0 applied the MDS's rule to every file with `client_ranges`. A client keeps its range for some time after `close`, so a
stored dentry often has one, and the record of its release is lost with the journal. On a site of 130,000 files, 381 correct
mtimes moved forward by up to 152 s, to the time of the backtrace write.

| Option | Result |
|---|---|
| Keep the recorded mtime, and report every such file | An overwrite of an open file keeps its old mtime, although the objects prove it |
| Ignore object 0 | The same for every file of one object, which is most of them |
| Count object 0 if a client wrote it last | `cephfs-data-scan` is a client, and writes xattrs to every object 0 |
| **Count it if a client in `client_ranges` wrote it last** | Chosen |

The OSD's object info has the entity of the last request, and the planner already reads that record for `truncate_seq`. It
reads it again only for object 0 of such a file, so the scan's records do not change. If another entity wrote last, an
overwrite may precede that write, so the file keeps its mtime and gets `mtime-uncertain`.

`tar`, `rsync -t` and `cp -p` set an old mtime before they close a file, so every object is newer than a correct mtime. They also
raise `time_warp_seq` and the ctime, and only a write after that ctime counts.

### Where the MDS gives a later mtime

The feature workload once saw an open file keep an older mtime than replay gave it, and its image was not kept. A probe on
16.2.15 compared 480 histories of open files with replay, with and without a snapshot: 5 layouts; empty, written or sparse;
truncated or with set times; overwritten or not; renamed, linked or unlinked across ranks. Sizes and mtimes were equal to the
nanosecond, except for striped files. There the MDS invents a size of 131,072 bytes for an empty file, and a size above 0 makes
it take the mtime of the backtrace write. The client's own mtime is ours. `test_lost_updates.py` has 72 such histories.

## Object size

`cephfs-data-scan` takes the largest object's size if it is a power of two. That also turns a sparse file of the default
layout, with 1 MiB at offset 0 and 4 bytes at 12 MiB, into one of 3 MiB. The first rule therefore also required that an object of
that size is followed by the next index. But a sparse file with 1 MiB objects has the very same objects, and that rule gave it
wrong offsets without a finding, where the stock tool is right. Nothing tells the two apart: a file with no `layout` xattr has
no backtrace that names its directory either. The second rule chose as the stock tool does. Both also find sizes that are not powers of two. A stripe unit below the
object size cannot be derived from sizes, so the finding asks for review.

The second rule was reversed: it gave wrong contents for a sparse file of the default layout, which 13edded recovered correctly.
The ambiguous case keeps the default and gets a finding to review.

## What a backtrace write contains

The MDS writes `parent`, `layout` and, from Ceph 17, `symlink`. nsrebuild omitted `symlink` and a directory's `layout`, and
skipped the write if a journal had changed only a file's layout. Each showed only in a second incident. `symlink` is now
written on Ceph 16 too, which ignores it.

## Review: infer only what was lost

Each rule about sizes, times, layouts and truncation was asked what shows that something is missing, and what lets it override
the newest attributes. [Lost objects](lost-objects.md#review-infer-only-what-was-lost) has the other rules.

| Rule | Runs if | Overrides on | Verdict |
|---|---|---|---|
| An open file takes its objects' mtime | It has `client_ranges` | Any object's mtime | Kept with complete journals, where it is replay. Narrowed otherwise: see above |
| A changed or rebuilt size takes the newest mtime | The objects contradict the size, or no attributes survive | That contradiction, which proves a later write | Kept. The time can be that of a backtrace write, but the recorded one is known to be wrong |
| A directory takes an fnode's mtime | The fnode is newer than `dirstat` | That time | Kept: it is what the MDS gathers, and needs no damage |
| The size grows | Data beyond it that a client could read | That data | Kept, also with complete journals: a journal that was reset long ago looks complete, and the alternative hides data |
| It does not grow for an object with an older `truncate_seq`, or an emptied striped stray | | Nothing | Kept. Both keep the newest version, and both histories occur without damage |
| The size follows an object's higher `truncate_seq` | That sequence | That sequence | Kept |
| A whiteout raises `truncate_seq` | Object 0 of a linked file was removed | Nothing that a client sees | Kept. Whiteouts of later objects are ignored, since not every scan path lists them |
| An interrupted truncation is finished | The inode records it | Nothing | Kept |
| A newer `layout` xattr wins | Its backtrace has a higher version | That version | Kept |
| An empty file's layout follows its data | All data is in another pool or namespace | That data | Kept. The striping is unknown then, so it is reported |
| The object size is inferred | No layout survives, or an object exceeds the recorded size | That object | Kept. An ambiguous file keeps the default |
| An empty file that became sparse is reported | A journal is not complete | Nothing | Kept |
| A directory's layout follows its files | Its attributes are lost | Nothing survives | Kept, and reported |
