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
