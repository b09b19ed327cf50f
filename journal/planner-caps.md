# The planner's caps, and its costs at production's size

A model that tested the limits listed these leads. Another read every `kMax` constant of the planner, the rules and the publication. Most only size a batch or a cache.

## Fixed

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A lost object beyond the first 64 TiB of a file had no finding. Found by reading | The search ended at index 2^24, to bound the time for a corrupt size | Stored objects no longer count, so it ends after 2^24 absent ones. That many hit any damaged PG. Snapshots share the function. It costs one search of the ranges for each further object of an incomplete file | `SparseFileTest.LostObjectNearTheEndOfAFileOf100TerabytesIsReported` |
| Above 10 million lost inodes of one code, a replaced job's unwritten buckets got `entries-missing` | The exemption assumed a fixed depth | It also covers a directory that is named by its number, if that is among the 1,001 after its bucket's. A nameless lost directory has such a name too, but no such number, because a plan reserves them. No cost | `LossTest.NestedBucketLacksNoEntriesButALostDirectoryInABucketDoes` |
| After the loss of the metadata pool, the state took about 435 bytes per inode, and the preflight required 300 | The estimate assumed light damage | It adds 200 for each inode beyond 10,000 per metadata object. Such a job now needs more free space | `test_space_estimate_after_a_total_loss_with_small_files` |
| `--infer-owners` kept 16 bytes for each of up to 10 million new entries of a directory. Found by reading | It listed them before it visited them | It reads them a second time. The results are the same, so no test shows it | |

The estimate still omits the journals' undo images. Four journals of 4 GiB would be under 2% of production's 1 TB.

## Unchanged

**`entries-uncertain` in place of `entries-missing`.** A deficit counts as missing only if it exceeds the uncounted entries of the whole filesystem, so with millions of lost renames few do.
A lost rename leaves a deficit at its source and a surplus at its destination, and no record connects the two. Either finding has the same path and count, so nothing goes unreported.

**`--infer-owners` takes the depth times the entries,** since each rebuilt directory reads its subtree: 17 s at depth 2,000. The backtraces of that subtree have the same product as their size, and so do the new ones.
It stops at the first entry of another or an unknown owner, and has a checkpoint after each directory.

## Caps that can change an answer

| Cap | Production | Beyond it |
|---|---|---|
| 2^24 absent objects of one file | A file of 100 TB lacks few, or is sparse | The later ones are not examined |
| `--infer-owners`: 100,000 directories or 10 million entries below one directory | A large project exceeds it | The directory stays root's, and keeps `attributes-lost` |
| 20,000 subtree roots and pins | 4 ranks | The whole tree is one uncertain subtree |
| 1,000 `link_paths` in a record | Rare | Only the record's list is cut |
| 2^20 new directories in lost+found | They hold 10 billion inodes | An error, before any write |
| 2^20 leaves in a fragtree | They hold 10 billion entries | The fragtree counts as invalid |
| 3 GiB in one record | 50 million links to one inode | An error that names the limit, before any write |
