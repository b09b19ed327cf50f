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
nothing would, and clients would wait on the inode forever. Trimming the objects at publication would destroy
data, needs a snapshot context, and would make undo images as large as the data. Instead the flag is cleared and
the sequence kept: the OSD hides the old bytes from any reader with the higher sequence. `truncate_from` stays set,
which tells a later recovery not to grow the file over those bytes.

Hiding is not complete. If the file later grows and is then truncated to a size between the two, with no write to the
object in between, the OSD cuts the object at the new size and the old bytes below it are readable again. Two ways to
close this were examined and not built:

- Trim the objects when the filesystem reopens. Without the file's snapshot context that destroys data which a snapshot
  still shares, and the object store interface has none.
- Keep `truncate_pending`, and put a `truncate_start` event into the fresh journal so that the MDS finishes the job. This
  is the right fix. The event must carry the file's whole path as it is after the mount's writes, whereas the fresh
  journals are now fixed with the plan.
