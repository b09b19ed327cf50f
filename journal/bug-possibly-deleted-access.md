# `possibly-deleted` put a private file back into a public directory

**Found by** a tester, a model, with `test_core_possibly_deleted_access.py`.

**How it showed.** A file moved from a public directory to a private one and was appended to. The source's dirfrag was stored without it, and the rename's event was lost, but an earlier copy
survived. The plan linked it at the public name with mode 0644 and the new data.

**Cause.** The restriction of doubtful moves compared two known directories. Here the true one is unknown, so no rule applied.

**Fix.** An inode that keeps a name which it has provably left loses its group and other bits. The source of its dentry changes, so snapshots that read the head's attributes are restricted too.

**Rejected.** lost+found: nearly all such files were only renamed, and their owners would not find them.

**Cost.** One `chmod` for each, from the mode in the finding. A directory also stays closed in snapshots that precede its move, which a tester, a model, showed with
`test_possibly_deleted_in_snapshot.py`. That has an expected failure: the exposure was worse, so the fix stays.

**Test.** `test_possibly_deleted_access.py`.
