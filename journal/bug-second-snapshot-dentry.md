# A renamed file that had lost its data got a second dentry in a snapshot

**Found.** By a model, in seed 60033 of the feature workload. The MDS reported a duplicate inode.

**Cause.** The planner keeps nothing of an intact file, and so forgot its snapshot dentries. When a later stage found its
objects missing, the file was placed again without them, and a dentry was inferred.

**Fix.** A file that has or had snapshot dentries does not take the path for intact files.

**Cost.** One intermediate record for each file that changed after a snapshot.

**Tests.** `SnapshotReferenceTest`.
