# Losses that no rule can repair (L10, L16, L25, L33 to L39)

A reviewer, a model, listed the limits that the documents called inherent. Each row below gives two histories that leave the same
evidence and need different results, so no rule is right for both. They are arguments from Ceph's formats, and were not run as pairs.
"The same" leaves out object mtimes and version counters where a third, harmless operation explains them in either history.

| | One history | The other | Result and finding |
|---|---|---|---|
| L10 | A file with 1 MiB objects gets 1 MiB at offset 0 and 4 bytes at 3 MiB | A file with 4 MiB objects gets 1 MiB at 0 and 4 bytes at 12 MiB | With every layout lost, both have a full object 0 and 4 bytes in object 3. The default is kept, with `object-size-inferred`. [Both choices were tried](file-recovery.md#object-size) |
| L16 | A directory is renamed to `b`, and a peer rank writes a child's backtrace | The same, and it is renamed back to `a` | With the leader's journal lost, the dentry says `a` and the child `b`. It stays at `a`, with `descendant-override` where the versions allow either. [The opposite rule was a bug](bug-directory-renamed-back.md) |
| L25 | Root creates a file in Alice's private directory, and gives it to Alice | Root gives it to Bob | A backtrace has no owner. By default the file stays root's. `--infer-owners` gives it to Alice, with `owner-inferred` |
| L33 | `chmod 600` of a stored file | A `chmod` of another stored file | Either is only in the lost journal. The stored mode stays, and only `journal-damaged` can be reported. The same holds for an owner, an ACL, a rename and a removal |
| L34 | An empty file is created | A directory is created, or nothing is | Neither has an object before its log segment expires. `journal-damaged`, and `entries-missing` if a stored count includes it |
| L35 | 12 MiB are written, and object 1 is lost | 4 MiB are written at 0 and at 8 MiB | Both have objects 0 and 2 and one size. `data-uncertain` needs [a sign of loss in that PG](lost-objects.md) |
| L36 | The owner is 1000, and one bit flips | The owner is 1001 | The dentry has the same bytes. No finding. Values that no MDS writes are corrected |
| L37 | A snapshot is taken, and nothing is written below it | None is taken | With rank 0's journal lost, no table, realm or clone has it. `journal-damaged`, and `snapshot-lost` if its id survives |
| L37 | The MDS empties a stray that a snapshot still lists | The file was empty in that snapshot | In either, the size is 0 and there is no `old_inode` or clone. No finding |
| L38 | An empty file is created, then a snapshot | The snapshot, then the file | Only the lost dentry had `first`. The file is in the snapshot, with `snapshot-entries-lost` and `snapshot-entry-inferred` |
| L39 | A file has owner 1000, an xattr and a second link | It has owner 1001, and neither | Its objects and backtrace are the same. It becomes root's, with `attributes-lost` |

Marking every file that a lost journal could have changed would mark the whole filesystem, so L33, L34 and L37 have one finding
for the journal.

[docs/limits.md](../docs/limits.md) has today's list by kind. The later cases are with their rules: [the last writer](last-writer.md),
[ambiguous backtraces](ambiguous-backtraces.md), [journals](log-salvage.md), [holes](lost-objects.md) and [fnode versions](fnode-versions.md).

## The exact conditions of some limits

[The manual](../docs/limits.md) has every kind in short. Inside a snapshot, the feature workload accepts no unreported difference in a directory that has a
missing leaf dirfrag or a corrupt dentry.

| Kind | The histories | Result and finding |
|---|---|---|
| File without data, after a journal loss | It was deleted and purged. Or it was never written, wholly punched, removed with `rados rm`, or lost with a PG that nothing else reveals. | It is in `lost+found/deleted`, and `deleted` has its path. If a journal has its backtrace write pending and no purge queue still has its item, it stays and reads as zeros, with `data-uncertain`. |
| Date of a change among snapshots | A rename, a removal or a replica's change of owner preceded a snapshot or followed it. Its event or its snapshot dentry is lost. | A surviving dentry stays in the snapshot, with its owner. It loses its group and other bits if a newer dentry or a backtrace moves it to a more private directory, by the directories' current modes, unless its own `old_inode` shows that it outlasted that snapshot. An entry without one is root's alone, and so is a replica whose owner or mode differs. `snapshot-entry-inferred`, and the snapshot is uncertain or incomplete. |
| Newer backtrace than the dentry | A rename's record is lost or rolled back. Or the backtrace is that of a snapshot's inode, has a flipped bit in an ancestor's number, or precedes a rename back. | The inode keeps its attributes, at one of the two names or in lost+found. `location-uncertain` or `descendant-override` has the other name. With complete journals, a backtrace that may be a snapshot's wins only over a lower version of its dirfrag. After a journal loss it wins. A file or directory that more users can then reach [loses its group and other bits](../docs/findings.md#changes-of-access). |
| Hard link against a newer backtrace | A file replaced the link, and a restored metadata pool was then served for long. Or the dirfrag was lost, and the link is new. | The link keeps the name. The file is in lost+found, with `name-collision`. |
| Hard link against a peer's rename | The leader's journal is lost, and a split has reset the mtime of the destination's dirfrag. The rename replaced the stored link, or the link is newer. | The renamed inode gets the name. The link is removed, with `link-removed`. |
| One number, two files | A file was moved, or another file with its number has lost its dentry. | After a journal loss it keeps its dentry's owner, with `inode-reused`. It becomes root's if it grows. It [loses its group and other bits](../docs/findings.md#changes-of-access) if it moves to where more users can reach it. A file of root or of the other directory's owner stays theirs, and loses those bits if it grows. Such a file has the finding only if its access changes, as has any file if that directory is the root, has lost its attributes or has lost only a key. |
| Journal without a header | Its entries are live, or an earlier `journal reset` has discarded them and the later objects are lost. No stored record contradicts them. | They apply, since each was acknowledged. An inode whose stored owner, mode or ACL they change keeps only the access that both copies grant, and a changed owner or group becomes root's. `attributes-uncertain` has both values. An `old_inode` in those entries keeps its owner and mode in its snapshots. |
| Inode in a half-written move | The interlock was removed, and an MDS has stored one of its directories or the job object is lost. No MDS served the inode, or a client changed it and its dentry was lost. | It is root's alone. `attributes-lost` has the logged owner and mode, unless the job is of 0.2.0 or earlier and has lost its job object. |
