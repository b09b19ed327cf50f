# What the planner shuffles

## Problem

Almost all of a damaged filesystem is healthy: Sunmere's damage touches a few million of 3.2 billion files. The
starting design partitions by inode and then by parent, which would move every file twice. A dentry is about
495 bytes, so moving attributes would cost 1.6 TB per pass.

## Options

| Option | Records after the first shuffle | Rejected because |
|---|---|---|
| Shuffle whole dentries by inode, then by parent | every file, 500 bytes each | 6 times the budget of 80 bytes per inode, twice |
| Shuffle summaries twice | every file | The second pass learns nothing about a file whose dentry already wins |
| Reread each changed directory in full | changed files only | In a skewed namespace the largest directories always change, and they hold most files. At 30 µs per dentry that repeats the metadata scan |
| **Emit nothing for an intact file; read single keys** | changed files, hard links and directories | chosen |

## Consequences

- A claim to a name must meet the stored dentry that has the name, and that dentry's inode emitted nothing. So
  `settle-names` reads the contested keys. A `VacatedDentry` record says that a stored dentry has moved on.
- An intact file that loses its name has no resolution. The verdict carries its dentry's summary, from which
  the resolution is reconstructed. Its audit record then lists the dentry and the winner, but not its backtrace,
  which names the same location. Looking the evidence up again would cost one read per run for each such file.
- Statistics are incremental. The scan sums each fragment's entries, and each removal and insertion carries its
  contribution. Undo images are key-level deltas for the same reason.
- Deltas are exact only if every directory's inode equals the sum of its fragments. A flushed multi-rank tree can
  be scrub-clean while statistics are still on their way up. Treating those as damage would make `plan` change a
  healthy tree. So they are settled only if something else changes.
- Only the last object set that holds data can end a file. The scan lists the other objects without reading them,
  and `resolve-inodes` reads the last set, going backward with doubling over objects that a truncation emptied.
  At 19 objects per file that is 2 reads instead of 19.
