# An earlier release's inferred owner stayed if its mount had unlinked the primary dentry

**Found by** a tester, a model. Release 0.1.0 with `--infer-owners` gave a private, hard-linked file the owner of its shared directory and
mode 0664. Its mount unlinked the primary name. After the advised `recover --restart`, the remaining name kept that owner and mode.

**Cause.** `revoke_owner` (`src/recovery/inherited/inferred_owners.cc`) considers only stored and journaled dentries. This inode is only in an
orphan directory, which `scan_mount_orphans` inherits unchanged.

**Fix.** The orphans are inherited first, and `revoke_owner` considers inherited dentries too. It skipped every inode in a stray directory, and
now skips only one without a hard link.

**Test.** `test_inferred_owner_of_orphan.py`.
