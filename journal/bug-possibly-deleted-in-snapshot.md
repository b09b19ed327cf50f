# `possibly-deleted` closed a directory in its earlier snapshots

**Found by** a tester, a model, with `test_possibly_deleted_in_snapshot.py`. [A fix](bug-possibly-deleted-access.md) had introduced it.

**How it showed.** A public directory was in a snapshot, and then moved. The rename's event was lost. The recovery linked it at its former name with mode 0700, also in the snapshot,
where no `chmod` can open it again.

**Cause.** The restriction changed the source of the head dentry, which every snapshot without an old_inode reads.

**Fix.** The MDS leaves a snapshot dentry at the name that a directory leaves, so the snapshots of that dentry precede the move. They get an old_inode with the former mode before the head changes.
A later snapshot, and any for which no such dentry survives, stays restricted.

**A file with hard links** also leaves a remote snapshot dentry, and now gets the same old_inode. We first thought that it would need each snapshot's size. But the plan already gives an old_inode to each snapshot whose data differs from the head's,
and those copy their mode from this one. The test appends to the file after its move.

**Cost.** One old_inode for such an inode.

**Test.** `test_possibly_deleted_in_snapshot.py`, with a snapshot from after the move, which stays closed.
