# Shortcuts

A shortcut saves work and never changes a result. `NSREBUILD_DISABLE_SHORTCUTS` disables all that `are_shortcuts_enabled` guards. Among them are the early exits of intact and absent files,
the scanned stats, the omission of repeated ancestors, and the skipped reads below. `make test` runs the planner's unit tests both ways.
Under `NSREBUILD_RESULT_LOG`, all 5,790 recoveries of those tests had equal objects, backtraces and audit logs with and without the switch.

The switch leaves the scan's test for [traces of clones](snapshots.md) in place. That one is a sample, so it is a rule and no shortcut.

## Files that only snapshots have

With 30 snapshots and 1% churn, 0.3 deleted files remain for each live one. One with k objects cost 2k + 3 reads, even without damage.

| Reads of a deleted file | Purpose | Now |
|---|---|---|
| 3 in the scan | The whiteout, its snap set and its clone | None from a device |
| k - 1 stats | A later object may still have data | None from a device or the object class, which [mark whiteouts](device-scan.md#a-scanned-stat-is-a-cache-of-the-planners-read) |
| k snap sets, and the last object | The sizes for new snapshot dentries | None unless a directory of the file has lost entries. Without a head dentry, nothing else gives it a new snapshot dentry |

`test_operation_counts.py` counts the operations in the OSD's log, for 600 live files with k = 8, a lost dirfrag and a lost journal.
A plan takes 156 from the devices, or 0.26 per live file, and 3,909 through librados, or 6.5.

**The target of 4 through librados is missed.** It needs the k - 1 stats gone, which are 2.1 per live file.

| Option | Outcome |
|---|---|
| Drop a deleted file if its snapshot dentries are intact, its object 0 is a whiteout and no PG has lost objects | Rejected. An MDS removes a file's objects concurrently, so an interrupted purge can leave a later one. If the purge queue is lost too, nothing else names that data, and only librados would omit it from lost+found. |
| A listing that omits whiteouts | By reading, a listing's filters compare an xattr with one fixed value, and the flag is inside the object's info. |
| Send the stats in PG order | Not built. It changes no count, and needs another shuffle between two halves of `resolve-inodes`. Its gain on hard drives is unmeasured. |
