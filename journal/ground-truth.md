# Ground truth without stored state

## Problem

A thousand hosts with 4 GiB each must write, damage and check their share of 200 million objects, and a synthetic
store must serve any object of 3.2 billion files on demand. A list of the files is already 10 GB at the first size.
The namespace must also satisfy an MDS scrub, so every directory's inode needs the exact byte, file and directory
totals of its subtree before any of that subtree has been generated.

## The tree

| Option | Why not, or why |
|---|---|
| Generate on one host, ship a manifest | Serial, and impossible at 3.2 billion. |
| `parent(i) = hash(i) mod i` | O(1) upward, but listing a directory or summing a subtree needs the whole tree. |
| Independent subtrees, each built in memory | Works for shards. The synthetic store reads in hash order, so every read would build a subtree. |
| **Preorder ranges, divided by a formula** | Chosen. A subtree is a range, so its totals are differences, and any node is a descent with a binary search per level. |

File sizes come from a table with a period of 4,093, which makes the bytes of any range of files a prefix-sum
difference. A stock 4-rank MDS scrubbed the first namespace clean.

One thing is not O(depth): which names of a directory hash to one dirfrag. Choosing names to fit their dirfrag
costs about 4,096 hashes per name in a directory of 5 million, on every backtrace. So each process hashes a huge
directory's names once and keeps 4 bytes per entry. Only the root's children can be that large.

## The damage

A dirfrag has to know which files were renamed *into* it, so a rename must be computable from both ends. The file
ordinals are cut into one stratum per rename. A stratum has a source and an anchor; the source moves into the
directory of the paired stratum's anchor. The pairing is an involution, so no inverse permutation is needed. The
anchor never moves, which also guarantees that a destination directory leaves evidence of its own.

Directory renames, cycles and lost dirfrags are tables, drawn by rejection. They number tens of thousands, and
"not inside another cycle" is easy to reject and hard to express as a formula. An ordinary directory rename goes to
a directory earlier in preorder, so only the deliberate cycles exist.

Journal entries are padded to 1,500 bytes. With variable sizes, object n of a journal depends on all before it.

A wrong guess: every fnode had version 8,192 and every rename a version below that. On 2 of the first 12 seeds the
planner then dropped an empty directory whose only evidence was a journaled rename. It was right to: a stored
dirfrag that is newer than a journal entry and lacks the name means that the name was removed afterwards. The
history was impossible, and unflushed renames now have versions above their destination's fnode.

## One function for generate, damage and restore

`FilesystemImage` maps an object name to its contents. The three commands differ only in what they compare it
with: nothing, the healthy image, or the store. The first plan was a list of the objects that each kind of damage
touches, and a second list of what a recovery may touch. The second cannot be known for the stock tools, which
write `scan_*` xattrs on every first object and rewrite backtraces during `scrub repair`. Restoring therefore
reads every object once.

## The checker

It compares directory by directory with an expected tree, rather than testing for cycles and duplicates, because
equality with a tree implies both and needs no shuffle. A shard finds a directory's fragtree by looking up the
expected path from the root, one batch per level, so it does not assume that a recovery keeps the fragmentation.

The versions that descendants record for an ancestor lag by 0 to 7, as they do on a real filesystem; equal versions
would flatter the scanner's ancestor cache. The price is that the checker knows only a lower bound for a directory
that survives in descendants' backtraces alone. Cycles that must survive the loss of the metadata pool have two
members for that reason: with three, the lowest version could not be computed in O(depth).
