# An earlier release's inferred owner stays if its mount has unlinked the primary dentry (open)

**Found by** a tester, a model. Release 0.1.0 with `--infer-owners` gave a private, hard-linked file the owner of its shared directory and
mode 0664. Its mount unlinked the primary name. After the advised `recover --restart`, the remaining name kept that owner and mode.

**Cause.** `revoke_owner` (`src/recovery/inherited_evidence.cc`) considers only stored and journaled dentries. This inode is only in an
orphan directory, which `scan_mount_orphans` inherits unchanged.

**Not fixed, and not yet tried.**

**Test.** `test_inferred_owner_of_orphan.py`, which is expected to fail except for its control.
