# Another program writes after the job or a mount has (L2, I3)

**Found by** testers, who are models. Release 0.2.0 stopped comparing at the job's first write, because its own writes raise the versions too. After `plan`, a
removed dirfrag and one write through the mount, `publish` exited with 0 and left unreadable files. If the other program
rewrote the dentry of an interrupted unlink, the inode became both linked and a stray, and the MDS purged its data.

| Option | Outcome |
|---|---|
| Plan again after any mount write | Rejected: urgent access would always cost a second scan. |
| Log the version of each own write | Rejected: a crash between the write and its entry makes an own write look foreign, and killed mounts are ordinary. |
| Log the names that the job may write, beforehand | Rejected: it exempts the very dirfrags that the mount uses, and costs a write per file. |
| Count own writes against `last_user_version` | Rejected by reading: an OSD raises that version to the PG log's, which failed guards advance too. |
| An xattr as a mark | Rejected: another program's write keeps it, and `undo` must be byte-exact. |
| The object's mtime as a mark | Chosen. librados sets it on every write, so another program erases the mark, and it is atomic with the write. |

A publisher already kept each object's mtime, so the plan's `prior_mtime_ns` identifies its writes. Every other write gets
a fixed remainder below the millisecond. One outside write in a million has that remainder by chance, and a program that
restores mtimes is not noticed in a planned object.

**Fix.** Every request that continues a job compares the pools. After the job's first write, a second stage joins the changed objects
with the plan, and keeps those that neither the plan nor the mark accounts for.

- Removals have no mtime. The plan lists its own. A mount [records those of its truncations](bug-mount-hides-lost-object.md).
- No manifest has the objects that the job created, so their removal in mid-publication is not seen. A resumed stage creates the absent ones again.
- Wrong guess: the cost is paid only after a fault. A mount that is in use changes most data PGs between any two requests, so
  a resumed reopening compares only the metadata pool. So did `publish --subtree` at first, which took 81 s in the mount's history test at
  20 operations per second and made it time out. It now leaves the comparison to the request that ends the publication.
- Each coordinator would see other versions while a mount writes, and start again. The states of a running comparison are
  therefore stored, and the next coordinator finishes it first.

**Cost.** A resumed or taken-over publication lists and stats the changed PGs once, which is nearly all of them. An uninterrupted
`recover` does not.

**Tests.** `OutsideWriteTest.ChangeAfterTheJobsOwnWritesIsNamed`, `test_mount_write_hides_no_outside_write` and
`test_dirfrag_that_another_program_removes_in_mid_publication_is_rebuilt`.
