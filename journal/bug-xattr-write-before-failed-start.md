# A repair tool's xattr write becomes an open file's mtime if an MDS has failed again since

**Found by** a model, as a limit of the fix in `bug-open-file-mtime.md`.

**How it shows.** A journal is lost, `cephfs-data-scan scan_extents` runs, and an MDS is started and fails. After the recovery, a file that
was open has the time of the MDS's last backtrace write as its mtime.

**Cause.** The tool becomes the last writer of object 0 and keeps its mtime. Only a write after the last failure of an MDS counts as a tool's.

**Wrong guess.** That a client that opened the file in a lost journal entry leaves the same object. It does so only while an MDS serves,
and the monitors' earlier MDS maps show when that ended.

**Fix.** The bound is the first failure after the last map with a serving rank. If the monitors have trimmed that map, it is the oldest failure
that they still have.

**Cost.** One `fs dump` for each MDS map since then. If an unlisted client flushes its cache between the two failures, the file gets
`mtime-uncertain` in place of the new mtime, as it already did without a failed start.

**Tests.** The `failed-start` cases of `test_mtime_after_xattr_write.py`, which failed before, and of `test_mtime_of_second_writer.py`.
