# The backtrace of a snapshot's inode decides once its dentry is gone (open after damage)

**Found by** a tester, a model, who looked for stale backtraces in histories with complete journals.

**How it shows.** A file gets its name by a rename, a snapshot is taken, the file is moved to another directory, and the MDS fails over.

- If the file was open and the snapshot is removed, an undamaged `recover` moves the file back, where it can evict a newer file. If the former
  directory is removed, it goes to `lost+found/leaked`.
- If the former dirfrag is lost, an open file moves back too, with no finding to review. A closed one became root's, which is
  [fixed](bug-owner-after-stock-reset.md).

**Cause.** After replay, the MDS writes the backtrace of the snapshot's inode. That of an open file has a later version of the source dirfrag: 32 against
the head's 9. [The rule for it](bug-backtrace-of-snapshot-inode.md) and `emit_unconfirmed_backtrace` recognize it only by the snapshot dentry.

**Fix.** With complete journals, the backtrace of a file whose dentry follows some snapshot decides nothing if its directory supersedes it: the
directory is removed, or has lost no entry and is stored at that version or later. A rolled-back directory has a lower version, so there the
backtrace still wins. A purged directory leaves as little as one that was created after a backup, so the same test is applied to its own link.
An older dentry of the former name, in a journal or in a removed directory, no longer counts as confirming the backtrace.

**Rejected.** Requiring an `oldest_snap`: the event of a rename lacks it. Reading only the stored dirfrags: they cannot tell a lost directory from
one whose `rmdir` is only journaled.

**Cost.** One lookup in the evidence for each directory that such a backtrace names; not measured. If an MDS has served a rolled-back pool until the
directory reached that version, the file stays where that MDS served it.

**Still open,** because two histories leave an intact dentry and a newer backtrace that no dentry confirms:

| Damage | The dentry is right | The dentry is outdated |
|---|---|---|
| The dirfrag that the backtrace names is lost | The history above | The file was moved there, and its old dirfrag is rolled back, or its removal was in a lost journal |
| A journal is lost, and the snapshot is removed | The history above | Lost entries of another rank moved the file there, and on. This case has `possibly-deleted` |

**Tests.** `RemovedSnapshotBacktraceTest`, of which four cases failed before, and `test_backtrace_of_removed_snapshot.py`. The `failover` case of
its test of a lost dirfrag is expected to fail.
