# A snapshot showed a directory's later owner (G10)

**Found.** By a model, with the feature workload. No finding named the snapshot.

**Cause.** A rank journals its replicas of a subtree's ancestors. Lock messages update their owner, version and ctime,
but not their `old_inodes`. If the journal with the `chown` is lost, the replica is the newest copy, and every snapshot
reads its owner. A ctime after the snapshot proves that the copy is too new, but not that the `chown` was.

| Option | Result |
|---|---|
| Use the stored dentry for those snapshots | If the `chown` came first, the former owner can read what the new one wrote. |
| Keep the replica, and report | The new owner can read what the former one had deleted. |
| Make it root's whenever the ctime is later | Any new entry changes a directory's ctime, and nobody can `chown` a snapshot back. |
| Report, and make it root's only if the two copies differ in ownership | Chosen. Without a stored dentry, it is only reported. |

**Cost.** Only root can enter such a directory in those snapshots. The rule compares two clients' clocks. A peer's record
of an `rmdir` is not recognized as a replica.

**Tests.** `SnapshotViewTest.Replica*`, and `test_replica_does_not_give_a_snapshot_a_later_owner`.
