# A fair time for the stock procedure

The first comparison at 2 million objects gave the stock procedure 377 s, but its `scan_links` had exited after 1.3 s
and left 327,627 inodes in use but marked free. That was not a complete run. There were two causes in 16.2.15.

| Exit | Cause | Remedy in the benchmark |
|---|---|---|
| 234 (EINVAL) | A dentry that cannot be decoded ends `scan_links`. The damage had 40 corrupt dirfrags. | The default damage has none. An operator would have to find and remove each by hand. |
| 254 (ENOENT) | `scan_inodes` injects a dentry at a renamed file's old backtrace. `scan_links` removes it as a duplicate, then fails to read it for another fix, before it updates the inode tables. | Run `scan_links` again. The second pass completes, and is timed as its own phase. |

The wrong guess was that removing the corrupt dirfrags would be enough: the second failure appeared only then.
Later Ceph source drops a removed dentry from the list of fixes, so the docs give the ratio with one pass too.

## Workers

2 million objects, 32 cores, seconds:

| Workers | `scan_extents` | `scan_inodes` | `cleanup` | `scan_links`, both passes (serial) | Total |
|---|---|---|---|---|---|
| 128 | 120 | 169 | 96 | 238 | 636 |
| 256 | 117 | 136 | 77 | 220 | 564 |
| 256 | 117 | 158 | 90 | 238 | 617 |

The two runs with 256 workers differ by more than the slower one does from 128 workers. The fastest run used 10,133 s
of CPU, which is 317 s on 32 cores, and its three parallel phases took 330 s. So more workers have little left to
gain, and were not tried. At 120,000 objects, 32 workers took 33 s, 64 took 25 to 28 s and 128 took 23 to 26 s.

## The results by case

Measured on real Ceph 16.2.15, with the [method](../docs/comparison.md#method) of the manual.

### Where the results differ

| Case | Ceph's tools | nsrebuild |
|---|---|---|
| Sparse, striped and truncated files, dentries lost | A file truncated to 100 bytes has 8 MiB | Exact sizes; appends are stored |
| Files in a second replicated and an erasure-coded pool, renamed | Both have their old names | The new names |
| Files in a RADOS namespace | One is empty, and one without a backtrace is gone | In place, and in lost+found |
| No object 0, no backtrace, or a corrupt one | The file with the corrupt backtrace stays unreachable | All three in lost+found |
| Appends and truncations in a lost journal | Stale sizes: a file of 5 MiB has 8 bytes | Exact sizes; appends are stored |
| A fragment and the fragtree lost | force-corrupt: all names, but a surviving fragment's attributes are lost | All names; those attributes are kept |
| An interrupted split | 39 of 60 files lose their mode | Nothing lost |
| Names in the wrong fragment, and in two | Two entries are missing; `loaded dup inode` remains | Nothing lost |
| Empty directories, dirfrag or dentry lost | scan_frags: both names, but one directory stays damaged | Both restored |
| A fragmented root, one fragment lost | Rank 0 does not start; with scan_frags it does, and 60 entries are missing | All names |
| A corrupt journal header | `recover_dentries` crashes; 13 entries lose their names | Nothing lost |
| A journal object missing in mid-stream | replay: the later entries are lost, 6 names and an xattr | Nothing lost |
| A peer update that the leader never committed | After replay the ranks do not become active; data-scan loses the file's mode | Nothing lost |
| A cross-rank rename, destination journal lost | The file is at its old name | The file is at its new name |
| Symlinks and special files, dentries lost | A symlink with the `symlink` xattr of Ceph 17 is an empty file | That symlink is restored |
| Renames known only from backtraces | A file and a directory are at their old names | The new names, with ACL, quota, pin and layout |
| Alternate names, parent and journal lost | scan_frags: all names, but a stale size and a damaged directory | All names and sizes; `name-encoding-lost` is reported |
| Invalid names in backtraces | A name with `/` reaches the tree, and walking it fails | The files are in lost+found |
| A snapshot's directory inode lost | The directory and its snapshot are unreachable | Both restored; the snapshot reads back unchanged |
| An earlier journal reset, then lost dirfrags | A directory with 3 files is unreachable | All names |
| Root, strays and tables lost, two ranks | scan_frags: the expected tree, but rank 1 does not start | Both ranks active |
| The metadata pool empty, two ranks | data-scan: the expected tree, but rank 1 does not start | Both ranks active |

### Where both give the expected tree

| Ceph's method | Cases |
|---|---|
| replay | An intact journal with: inline data; a truncation in progress; hard links; a snapshot; an export and a split; a rolled-back peer update; deletions; open strays. A torn journal tail; entries past `write_pos`; leftovers of a forced reset. An intact purge queue, or one with a corrupt item. An interrupted merge. A primary link in a stray directory; a hard link to nothing. A snapshot whose empty directory is lost. |
| data-scan | One fragment of many lost. A hard link's primary or remote dentry lost; `nlink` too low. Unusual names; a depth of 1,000. A corrupt entry length; a missing journal object that held the reset; a cross-rank rename with the source journal lost. A corrupt purge queue header. A lost snap table. A lost+found of an earlier data scan, or of an earlier recovery. |
| scan_frags | A corrupt fnode and corrupt values. A half-finished data scan. |
