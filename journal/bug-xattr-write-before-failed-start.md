# A repair tool's xattr write becomes an open file's mtime if an MDS has failed again since (open)

**Found by** a model, as a limit of the fix in `bug-open-file-mtime.md`.

**How it shows.** A journal is lost, `cephfs-data-scan scan_extents` runs, and an MDS is started and fails. After the recovery, a file that
was open has the time of the MDS's last backtrace write as its mtime.

**Cause.** The tool becomes the last writer of object 0 and keeps its mtime. Only a write after the last failure of an MDS counts as a tool's.

**Not fixed; no code was tried.** A client that opened the file in a lost journal entry and overwrote it leaves the same object: a writer
that no record lists, before the last failure. There the mtime must rise.

**Test.** The `failed-start` case of `test_mtime_after_xattr_write.py`, expected to fail.
