# A snapshot between two old_inodes follows the directory's head (open)

**Found.** By a model, in seed 70024 of the feature workload, without damage. After later use, a directory in a snapshot had
new times, on 6 of 6 recovered copies and on none of 6 stock copies.

**Cause, in part.** The directory had been moved below another realm. The MDS's own records have `old_inodes` for the ids 2
and 16 to 17, and none for the snapshot's id 11, so that snapshot reads the head. The stock replay leaves the same gap.
Why its copies did not show the later change is not known.

**Not fixed.** The repair adds `old_inodes` only after the last recorded one. Filling gaps too was not tried. A new range
must not extend across a recorded one, since the MDS looks only at the first key at or above the id.

**Tests.** None: no short history that leaves such a gap is known.
