# Finding cycles and paths without O(log depth) rounds

## Problem

Every directory must be shown to reach the root. The planner also needs four other walks over the tree: the
existence of directories known only from descendants, statistics, the paths for rewritten backtraces, and the
order of publication. The starting design uses pointer jumping.

On 300 hosts an all-to-all exchange took 3.3 s. Five tree computations of about five rounds each would use most
of the 120 s budget on barriers, and a chain of depth 1,000 doubles that.

## Options

1. **Pointer jumping** for each computation. It moves every directory in every round, also on a healthy tree.
2. **Tree contraction**, finishing in one task when the rest fits in memory. Sums work bottom-up and paths need
   the reverse pass, so the logic would exist twice.
3. **Lookups.** Parent pointers are a sorted dataset with a block index. A task walks up from a batch of
   directories, one parallel read per level, with a cache. There is no barrier, and the cost follows the number
   of directories that change.

Option 3 leaves one problem: walking from every directory costs about five lookups each, on a billion directories.

## The depth test

Give each directory any number. Around a cycle that number cannot rise on every edge, so each cycle has an edge
whose child's number is not above its parent's. With the length of the directory's own backtrace as the number,
such edges occur only next to renamed or rebuilt directories. One shuffle of (parent, child's depth) finds them,
and only they are walked. The test is exact whatever the backtraces say: wrong depths only cause more walks.

If the whole metadata pool is lost, every directory is walked. Each is then also written, which costs more than
its lookups.

With paths in hand, statistics need no tree algorithm: a changed directory sends its delta to each ancestor.

`verify` keeps pointer jumping, so that the check shares no method with the repair.
