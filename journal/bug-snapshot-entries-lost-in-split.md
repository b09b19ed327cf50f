# A crash in the middle of a split gives a false `snapshot-entries-lost`

**Found by** `test_snapshots_on_three_ranks[2]`, once, on Ceph 18. A model analysed the crash image.

**How it shows.** Without damage, a directory gets `snapshot-entries-lost` and its snapshot `snapshot-incomplete`. The trees equal those of a replay.

**Cause.** The MDS had stored one leaf of a split, and not yet the other. `has_lost_entries` took the absent leaf for a lost one, although the
split dirfrag still existed, and the plan moves its entries to that leaf.

**Wrong guess.** That one of the recent changes to the fnode rules had caused it. A build without them fails on the same image.

**Fix.** With complete journals, an absent leaf has lost nothing if a journal has its fnode, and a stored dirfrag that contains it has all of its entries.

**Limit.** By reading, the finding is missing if a journal reset has left such a dirfrag behind, and a leaf that the journal names is lost later.

**Tests.** The crash image failed before, and passes now. `UnfinishedSplitTest` has that state, and the leftover of an earlier split.
