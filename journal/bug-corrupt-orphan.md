# A corrupt orphan reverts a mount's chmod, although its copy is intact

**Found by** a tester, a model, who read the fix that keeps a copy of each orphan.

**How it showed.** The mount removed a file's primary name, and then set mode 0600 and rewrote the file through its hard link. After the
orphan's value was overwritten, `recover --restart` gave the file mode 0644 and its former size, with zeros at the end.

**Cause.** `restore_orphan_directory` restores only the keys that are absent, and not those whose value cannot be decoded.

**Fix.** None yet.

**Test.** `test_corrupt_orphan.py`, expected to fail.
