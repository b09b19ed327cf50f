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

## A guessed striping was called repaired

**Found.** By the random feature workload, in a review by a model. A lost journal held the layout change of an empty file.
Its contents came back at wrong offsets, and all its findings had the severity `repaired`.

**Cause.** The layout followed the data to its pool, but the stripe unit and count stayed those of the outdated record, with
no finding.

**Fix.** Such a file is reported as `object-size-inferred`. So is an empty file that has become sparse while a journal is
incomplete, since striped objects look like holes. The striping itself is in no surviving record.

**Cost.** A sparse file that was stored while empty gets a finding to review after the loss of a journal.

**Without any layout,** a striped file of full objects looked like one of the default layout, and its misplaced contents had no such finding. Each
file with no layout record and an object after the first now gets it. That replaces the narrower test for a sparse file of smaller objects.

**Tests.** `StripingIsReportedAsInferredIf*`.
