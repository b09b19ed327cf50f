# Another rank's replica discarded old_inodes (G2)

**Found.** By a model, with the feature workload. After a recovery, a snapshot showed a directory's later attributes.

**Cause.** Only an inode's authoritative rank copies it for snapshots, but every rank journals its replicas, and the
highest version won with all of its fields. An MDS also makes the `old_inode` of a rename after it has encoded the event,
so of two records of one version, the dirty one may be the one that lacks it.

**Fix.** Between records of one version, the later `old_inode` wins, then the lower `oldest_snap`, the dirty record and
the later ctime. If a journal is incomplete, the newest copy takes the `old_inodes` of an older copy that has later ones.

**Wrong guess.** That the `old_inode` was the only difference between such records. Later batches of the workload showed
an unset `oldest_snap`, and two clean replicas with different times of which the higher rank's won.

**Cost.** One more read for each such inode, and journaled copies are decoded when they are compared.

**Tests.** `ReplicaSnapshotTest`, `ReplicaTest`.
