# A replacement gave another tree for an inode with two dentries of one version (I10)

**Found by** a model, in field trials of 0.2.0.

**Symptom.** An uninterrupted job put the inode into lost+found; a replacement of the half-published job kept it at the dentry that the plan had rejected.

**Cause.** Any surviving copy as new as the removed one made a logged move void.

**Fix.** The move lists its tied sources. It is unfinished once any of them is gone, and only a newer copy voids it.

**Cost.** One more field in the move log.

**Test.** `ReplacementTest.InodeWithTwoDentriesOfOneVersionEndsAsWithoutAReplacement`.
