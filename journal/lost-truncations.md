# Truncations that only a lost journal knew of

## Problem

An OSD silently drops a write past an object's end if the writer's `truncate_seq` is below the object's. If a file
was truncated and rewritten, and that journal is lost, the stored dentry has the old sequence. Appends after
recovery would then succeed and store nothing. The starting design raises the sequence only when a file grows.

## Options

| Option | Result |
|---|---|
| Raise it when the data ends before the recorded size and a journal is lost | Rewrites every sparse file, and misses a file rewritten to the same size |
| Compare the object's mtime with the inode's ctime | Writing a backtrace also sets the mtime, so nearly every file matches |
| Raise it on every file | Rewrites the whole metadata pool |
| **Read the object's own sequence** | Exact; chosen |

The first guess was that librados cannot read it. The OSD stores user xattr `x` as `_x` and its own object info
as `_`, so reading the xattr with the empty name returns the object info. On 16.2.15, a file opened six times with
`O_TRUNC` showed sequence 6. The same bytes give size and mtime.

If the object's sequence is above the inode's, the recorded size is stale in either direction, and the size
follows the data.

## Truncations in progress

A dentry with `truncate_pending` set relies on its journal entry to finish the truncation. After a journal reset
nothing would, and clients would wait on the inode forever.

The first design only cleared the flag and kept the sequence, since the OSD hides the old bytes from any reader with the
higher sequence. That was a wrong result. If the file grows and is then truncated to a size between the two, the OSD cuts
the object at the new size, and the old bytes below it are readable again. The case `truncation_in_progress` showed it on
16.2.15, with a file of 6 MB truncated to 4 bytes, grown to 7 MiB and truncated to 5 MiB.

| Option | Result |
|---|---|
| Trim the objects at publication or reopening | Without the file's snapshot context it destroys data that a snapshot shares. Undo images would be as large as the data |
| Keep `truncate_pending` in the dentry, and journal `truncate_start` | If that journal is reset, clients wait on the inode forever |
| Append the event at reopening | The journal then has neither its prior nor its planned bytes, so undo needs a second set of images |
| Append it when the ranks are released | Missed if the operator makes the filesystem joinable after `--keep-offline` |
| **Plan the event, and rebuild it only if a mount has written** | Chosen. No stored format changes |

The dentry has `truncate_pending` cleared and keeps `truncate_from`. Rank 0's fresh journal has, after the reset event,
one update with `truncate_start` and each file's path from the root. Only its copy of the inode has `truncate_pending`.
No bit is dirty and all versions equal the stored ones, so a later recovery prefers the stored dentry and rewrites
nothing. It sees `truncate_from`, and plans the same event. The MDS clears `truncate_from` when it has trimmed the objects.

The path is read through the plan, so the event is an ordinary planned change: deterministic, audited first, guarded and
undone like the rest. A mount can rename, unlink or rewrite the file afterwards, and replaying the planned event would
then bring back the old dentries. But a mount's write also rules out undo, so reopening can replace the journal without
an undo image, using the same function on the stored tree.

The trim removes only bytes that the OSD already hides: both depend on the object's sequence being below the inode's.
The event is built on the coordinator, with a few serial reads for each file. That was not measured with many files.

## Locating the file

The first version followed one backtrace, and stopped at the first pool whose copy named that pool as the file's own. After
a change of the layout's pool and a rename, that copy is stale, and the truncation was dropped with a warning. The search
was also recursive, with a limit of 2,500 steps against cycles, which failed reopening after a mount's write at depth 2,600.

It now tries the dentry that the plan chose and then every pool's backtrace, on its own stack, and detects cycles by the
links that it has followed. It tries a descendant's ancestors before a directory's own backtrace, since reading each of
those is quadratic in the depth. The path in the audit record was no alternative: a mount can rename any part of it.
