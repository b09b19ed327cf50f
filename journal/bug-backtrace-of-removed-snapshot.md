# The backtrace of a snapshot's inode decides once its dentry is gone (open)

**Found by** a tester, a model, who looked for stale backtraces in histories with complete journals.

**How it shows.** A file gets its name by a rename, a snapshot is taken, the file is moved to another directory, and the MDS fails over.

- If the file was open and the snapshot is removed, an undamaged `recover` moves the file back, where it can evict a newer file. If the former
  directory is removed, it goes to `lost+found/leaked`.
- If the former dirfrag is lost, an open file moves back too, with no finding to review. A closed one became root's, which is
  [fixed](bug-owner-after-stock-reset.md).

**Cause.** After replay, the MDS writes the backtrace of the snapshot's inode. That of an open file has a later version of the source dirfrag: 32 against
the head's 9. [The rule for it](bug-backtrace-of-snapshot-inode.md) and `emit_unconfirmed_backtrace` recognize it only by the snapshot dentry.

**Fix.** None yet.

**Tests.** `test_backtrace_of_removed_snapshot.py`. The `failover` case of its test of the path is expected to fail.
