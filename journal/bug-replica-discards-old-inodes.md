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

## One event has a dentry twice

**Found.** By a model, in feature seed 91022 on Ceph 16. Without damage, a snapshot had a file that replay omits, with the bytes of a
write that followed the snapshot, and no finding said so.

**Verdict.** Two faults. A directory tree was moved below another rank's directory, which then got snapshot 7. When the file in that tree was
overwritten, the [MDS](stock-defects.md) raised its `first` from 5 to 15 with no copy, and the write made no clone. So the snapshot had lost the
file before the crash, and no object has its bytes. Why the MDS omitted the copy is not established. That the file returned is nsrebuild's fault.

**Cause.** The event that opens a file for writing has the dentry twice, as `[5,head]` and `[15,head]`, both with version 150. Replay applies
them in order. They tied in every field of the order above, so the record that was read first won. The open file's later mtime then made the
plan copy that dentry for the snapshot.

**Fix.** Within one event, the higher `first` wins. The check of the plan already preferred it.

| Option | Verdict |
|---|---|
| Accept the entry in the oracle, since the client had recorded the name | Its contents are wrong. |
| Keep the entry, with a finding | It shows later writes to the snapshot's readers, and infers a copy although no evidence is lost. |
| Compare `first` before the rank and the dirty flag | No history needs it, and it would also reorder the records of different ranks. |
| Compare `first` last (chosen) | It decides only what was a tie. |

**Wrong guess.** That a later rename out of the snapshot's directory made the MDS omit the copy. A second file lost its entry in the same way
before that rename, 33 ms after the snapshot.

**The image with the fix.** `without_damage` and `snapshot_records` pass. `later_use` has no verdict: both runs of each copy stalled for about 120 s after
the failover, and the check was stopped. `with_damage` fails on the second file alone. All three journals are damaged, so `recover` cannot know that the MDS
made no copy, and [keeps the stored dentry](snapshot-stored-entries.md) with `snapshot-entry-inferred`. The client's calls have that name in the snapshot,
and the reference lacks it. That failure is the MDS's, and the oracle is not corrected for it.

**Cost.** None.

**Tests.** `HighestFirstOfOneEventWinsInAnyRecordOrder`, `FileThatTheMdsDidNotCopyDoesNotShowLaterWritesInTheSnapshot`.
