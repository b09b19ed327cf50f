# Without damage, the export of another dirfrag made a new directory's snapshot count as lost

**Found by** the feature workload, seed 83192 on Ceph 16. Two directories that only a journal had got `snapshot-entries-lost`, and their
snapshot `snapshot-incomplete`. Their entries were right.

**Cause.** An export [ends the completeness](bug-exported-mkdir.md) of the directories below its dirfrag. The directory's dentry was last
journaled in one half of its parent. That half was then split, and the quarter without the name was exported. The scan compared the
exported frag with the journaled one, which contains it.

**Fix.** The hash of the name decides. If the journal has not shown the parent's hash function, the journaled frag still does.

**Cost.** The scan of a journal keeps one more map entry for each directory in it.

**Tests.** `UnstoredDirectoriesTest.ExportOf*LaterFragment*`. The seed's image failed before the fix, and passes with it.
