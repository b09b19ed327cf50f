# A corrupt orphan reverted a mount's chmod, although its copy was intact

**Found by** a tester, a model, who read the fix that keeps a copy of each orphan.

**How it showed.** The mount removed a file's primary name, and then set mode 0600 and rewrote the file through its hard link. After the
orphan's value was overwritten, `recover --restart` gave the file mode 0644 and its former size, with zeros at the end.

**Cause.** `restore_orphan_directory` restored only the keys that were absent, and not those whose value cannot be decoded.

**Fix.** An orphan is also restored if its value fails the scan's checks of a dentry, or is that of another inode. A copy that fails
them is never restored.

**Limit.** Dentries have no checksum, so damage that leaves a plausible dentry is not noticed, as in a dirfrag.

**Test.** `test_corrupt_orphan.py`. Its control damages the copy, which must not replace the intact orphan.
