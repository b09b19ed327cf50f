# A lost orphan directory gave a file its former mode and size

**Found by** a tester, a model. Through the mount, a hard-linked file was closed with `chmod 600`, rewritten and unlinked by its
primary name. After the loss of the orphan directory and `--restart`, its other name had mode 644 and the new bytes, followed by zeros.

**Cause.** The orphan was the only record of the inode's new state. The next job took the older one from a journal.

**Fix.** Each write to an orphan directory is repeated in a second object. `plan` and `recover` restore the orphans that
only the copies have, and the job is then stale.

**Cost.** Two more reads and one more write for each unlink and each change of an unlinked inode, and twice the space. Both commands read the copies. The loss of both
objects still has the former effect, as has that of an orphan that a mount of an earlier release wrote.

**Test.** `test_lost_orphan_directory.py`.
