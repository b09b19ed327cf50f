# Open: a damaged orphan of an earlier release is used

**Found by** a model, as a limit of the fix in `bug-corrupt-orphan-copy.md`.

**How it shows.** A mount of 0.2.0 removed the primary name of a hard-linked file of uid 1001. After one bit of its orphan is flipped, the
remaining name belongs to uid 1000.

**Cause.** That release stores an orphan once and without a checksum, like a dentry in a dirfrag.

**Not fixed.** These histories leave the same orphan:

1. The file belongs to uid 1001, and the bit has flipped.
2. Root gave the file to uid 1000 through the mount, and nothing is damaged.

Giving each such file to root would take the owner from all intact ones.

**Test.** `test_damaged_owner_of_an_orphan_is_not_applied[damaged]` is expected to fail.
