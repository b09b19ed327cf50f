# A damaged orphan reaches a stray directory, and the MDS purges a live file

**Found by** a tester, a model, who ran variations of the fix that restores a corrupt orphan from its copy.

**How it showed.** The mount removed a name. Its entry in `mount_orphans.N` was then damaged, and the copy stayed intact.

| Damage | Command | Result |
|---|---|---|
| The inode number becomes another file's | `publish` | Exit code 0. The MDS purges that other file, which then reads as zeros |
| The key is lost | `publish` | Exit code 0. The surviving hard link gives EIO |
| The value is truncated | `publish` | Exit code 1 with "dentry is truncated", where the job should be stale. `recover` repairs it |
| `nlink` changes from 1 to 0 | `recover` | Exit code 0. The file of the surviving hard link is purged |

**Cause.** Only `start_job` calls `restore_orphans`, and `publish` does not call `start_job`. `detect_lost_orphans` checks only that the object
exists, and `Settlement::move_orphans` moves each value without comparing it with its key or its copy. `restore_orphan_directory` accepts any
plausible value, even if the copy has the same inode version and other bytes.

**Fix.** `settle_mount_writes` calls `restore_orphans` before it moves an orphan, so a damaged one makes the job stale. An orphan also
counts as corrupt if its copy has the same version and more links. The cost is one more read of the orphans and their copies.

[A later fix](bug-corrupt-orphan-copy.md) added a checksum, which covers the other fields.

**Test.** `test_publish_with_damaged_orphan.py`. All cases but the control fail without the fix.
