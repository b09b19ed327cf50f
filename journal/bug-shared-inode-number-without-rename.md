# A shared inode number gives away a file that was never renamed (partly fixed)

**Found by** a tester, a model, who tested [a fix](bug-owner-after-stock-reset.md). That fix introduced it.

**Steps.** Two users' files have one inode number, and one user's dirfrag is lost. The journal is intact. The surviving dentry keeps its owner
and gets the other user's data, with `inode-reused`. It takes a removed snapshot of an unrelated directory, or a `chmod` after the last write.

**Cause.** `has_backtrace_before_rename` needs no evidence of a rename. Any snapshot raises the `first` of all later dentries, and a file's
creation sets `backtrace_version` too.

**Fix.** The directory that the backtrace names must allow the rename too.

- A snapshot explains the backtrace only if the directory existed in one that precedes the file's dentry. The directory's `first`, `oldest_snap`
  and `old_inodes` show that. Its `first` alone does not, since a rename raises it.
- Otherwise the object's mtime is that of a backtrace from before the rename, which set the directory's mtime, or that of a write of the file.
  So it cannot follow both. This needs a single rank: by reading, a reset can discard a dirfrag's mtime before another rank has gathered it.

**Cost.** One lookup in the evidence and one read of the directory's dentry for each file whose backtrace names a directory that no other record
has, if the journals are complete; not measured. By reading, a moved file can become root's in one more history: a snapshot, a rename of its
directory, a failover that loses the directory's `oldest_snap`, the move, another failover, and the loss of that dirfrag.

**Still open.** An inode does not record whether its creation or a rename set `backtrace_version`, the event of a rename lacks the `oldest_snap`
that would show a snapshot of the file, and a removed snapshot leaves no stamp. By reading, these histories therefore leave the same evidence:

| Case | Two files | One file |
|---|---|---|
| `later-entry` | Alice writes her file, then adds an entry to `/alice`. Bob runs `chmod`. | Root moves Bob's file out of `/alice`, and a reset discards the backtrace write. |
| `later-snapshot` | `/alice` is created, an unrelated snapshot is taken and removed, and both files are created. | Root moves Bob's file out of `/alice` after a snapshot of it. The MDS fails over, and the snapshot is removed. |

With regular snapshots, the second row is the usual case. Undoing the rule would make intact files root's after an ordinary failover and one lost
dirfrag. This bug needs a second fault, which gives the dentry's owner that data before any recovery.

**Tests.** The `snapshot` and `chmod` cases of `test_shared_inode_number_without_rename.py` and two cases of `ForeignBacktraceTest` failed before. The two
cases above are expected to fail. In `write-and-reset` of `test_owner_after_stock_reset.py` and `renamed-directory` of
`test_moved_file_keeps_its_owner`, the owner must stay.
