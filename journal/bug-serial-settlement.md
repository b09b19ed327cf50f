# The reopening moved the mount's removed inodes one at a time

**Found by** a tester, a model, who measured 46 s for 4,000 files. `bench/client_limits.py removals` repeats it.

**Cause.** Each removed inode had its own transaction, with two checked writes. Each changed directory then had another, also in turn, and its whole inode stayed in memory until then.

**Fix.** The inodes of one stray directory move in batches of 512 KiB: all their backtraces concurrently, and then one write for each dirfrag, which marks them as moved. The directories of one depth are settled by 16 threads,
with siblings in turn, since they share a dirfrag. The queue holds only inode numbers.

Single runs on Ceph 16.2.15 at a load average of 150 to 250, of `recover --keep-offline` after the mount had removed a generated tree:

| Files | Operations before | After | CPU s before | After | Wall s before | After | MiB after |
|---|---|---|---|---|---|---|---|
| 1,000 | 17,481 | 6,401 | 4.1 | 0.7 | 25 | 3.6 | 72 |
| 10,000 | 156,219 | 45,012 | 30 | 5.9 | 191 | 26 | 116 |
| 100,000 | | 443,403 | | 58 | | 955, at low priority | 218 |

The mount itself took 78, 125 and 252 MiB, and 17 operations for each file.

**Tests.** `test_reopening_moves_the_removed_files_in_batches` bounds the operations.

## The mount's other leads

| Lead | Why it is harmless |
|---|---|
| Before a plan, the first read of a hole loads the numbers of all inodes in the purge queues and journals | It happens once, and by the set's layout takes 10 to 21 bytes each: under 210 MB for a backlog of 10 million. Not measured |
| An unpublished directory whose planned dirfrags exceed the cache of 128 MiB | A lookup then decodes one dirfrag, whose size the MDS bounds, so the time stays linear. It ends with `publish --subtree`. Not measured |
| A file of 100 TB | With 100 and 1,000 objects in 10 and 100 TB, no command took more than 77 MiB, 0.6 s of CPU time or 1,902 operations (`large-file`). A dense file is in [the planner's memory](planner-memory.md) |
