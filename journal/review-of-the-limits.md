# A review of the limits

Each of the 63 known issues of 0.3.0 was fixed, or was declared undecidable or harmless. A reviewer who had written none of that, a
model, checked the declarations and each changed test. It ran five histories on Ceph 16, and judged the rest by reading.

A limit is undecidable if two histories leave the same evidence and need different results. Its result is safe if every byte and name stays
reachable, nobody's access widens, and a finding names the path and the alternative.

## Accepted

| Cases | Verdict |
|---|---|
| [An open file's mtime, a scrubbed append or move](last-writer.md) | Undecidable and safe. Only `rados get` reaches the append |
| [A torn entry](log-salvage.md), [a leading hole](lost-objects.md), [an unwritten file in a snapshot](snapshot-findings.md) | Undecidable. The tree is the same in both histories, and the finding claims no loss |
| [A backtrace below a moved directory, a damaged ancestor entry](ambiguous-backtraces.md) | Undecidable. In the tested histories, the inode stays at its dentry or goes to lost+found |
| [A hard link against a backtrace](name-collisions.md), [a deleted link without its stray](snapshot-access.md) | Undecidable and safe |
| A move that an MDS has served half written | Undecidable and safe: root's, with the logged owner in the finding |
| The mount's two ESTALE cases, zeros in the page of a truncation, a write that a kill cuts short | No synced byte is lost, and a local filesystem promises no more |
| Two crashes of the stock MDS, the clones of a lost snapshot, a needless second scan | No loss and no wrong answer |
| The planner's memory for one large file or directory | No loss: a planner that runs out of memory has written nothing to the filesystem, and the job resumes on a larger host |
| An overwrite in a lost journal | A limit of cost, not of evidence. A client's write after the ctime shows the doubt, but finding it takes one read per file |

## Objections

Each of the first five failed on real Ceph. The tests of those cases had passed, because their directories had equal modes, or their files equal sizes.

| History | Result | Outcome |
|---|---|---|
| Bob's dentry has the number of Alice's longer file. A journal and her dirfrag are lost, and her group, which excludes Bob, may write there | The file grows, and Bob reads all of it, without `inode-reused` | [Fixed](shared-inode-numbers.md): a file that grows becomes root's, with the finding |
| The same number, but the backtrace wins, and her directory admits more users than his | A third user reads her data under Bob's mode | [Fixed](shared-inode-numbers.md): it loses its group and other bits |
| A file moves into a private directory and is appended to. Its former directory gets a snapshot, and the rename's event is lost | The snapshot's copy of the stored dentry grows, and shows the append to anyone | [Fixed](snapshot-access.md): the copy does not grow |
| A failover writes the backtrace of a snapshot's inode, and the dirfrag that it names is lost. The journals are complete | The file leaves its intact dentry in a private directory, with `location-uncertain` | [Fixed](ambiguous-backtraces.md): the dentry stays |
| A file is created in the surviving part of a journal, and purged in the lost part | It returns as zeros, with `data-uncertain`. Its expired item was still in the purge queue's object | [Fixed](purged-files.md): expired items are read after a journal loss |
| A reset discards a `chmod 666`, and the journal later loses its header and its newer objects | The mode applies, with `attributes-uncertain`, and is wider than in the tree that was last served | [Fixed](log-salvage.md): only the permissions that both copies grant remain |
| `mark_unfound_lost revert` shortens a journal object | Only the former client check named it, so nothing does now | [Fixed](log-salvage.md): it is `journal-damaged` |

## Changed tests

No fault test has a new limit or seed. One stops its command at a later step, since a new read would otherwise repair its damage. The test of
a read during a truncation had come to ignore every byte in which its bug had shown, and now ignores only the rest of one page. No generated namespace orders two backtraces by their directory's version, so
[unit tests](name-collisions.md#the-version-of-the-directorys-inode) now do. Two checks remain weak:

- The feature workload recognizes a purged file only by a whiteout or a clone. Without damage, it accepts `attributes-lost` for any deleted file that has a backtrace.
- `operator-sequence` has a new step, so a seed that failed before it now draws another history.
