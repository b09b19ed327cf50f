# `reset session` alone does not stop the reopening

**Found by** a tester, a model. After `cephfs-table-tool all reset session`, `recover --yes` exited with 0, and a suspended client then
wrote its cache over newer data. Its session event had been trimmed from the journal, as that of any long-lived mount is.

**Cause.** A session map of version 0 counts as reset only if the journal ends with a reset event, or names a client without an address.
The stored inode's writable range has the client's id, but a writer that the scan finds matters only if it is connected.

**Fix.** A session map of version 0 also counts as reset if its rank's journal has lost its first object to trimming. The MDS saves the map before it
trims a session's event.

**Failed attempt.** Stopping for any stored writable range whose client has no address. The MDS leaves such ranges in deleted files, so
[undamaged filesystems stopped](bug-client-check-of-deleted-file.md).

**Cost.** A rank whose journal was trimmed or reset, and that has saved no session since, causes a needless stop.

A map that has lost only that client's key is [another bug](bug-lost-session-key.md).

**Test.** `test_unnoticed_session_loss.py`.
