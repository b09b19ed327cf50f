# `reset session` alone does not stop the reopening (open)

**Found by** a tester, a model. After `cephfs-table-tool all reset session`, `recover --yes` exited with 0, and a suspended client then
wrote its cache over newer data. Its session event had been trimmed from the journal, as that of any long-lived mount is.

**Cause.** A session map of version 0 counts as reset only if the journal ends with a reset event, or names a client without an address.
The stored inode's writable range has the client's id, but a writer that the scan finds matters only if it is connected.

**Not fixed.** A map that has lost only that client's key gives the same result.

**Test.** `test_unnoticed_session_loss.py`, expected to fail.
