# `reset session` alone does not stop the reopening

**Found by** a tester, a model. After `cephfs-table-tool all reset session`, `recover --yes` exited with 0, and a suspended client then
wrote its cache over newer data. Its session event had been trimmed from the journal, as that of any long-lived mount is.

**Cause.** A session map of version 0 counts as reset only if the journal ends with a reset event, or names a client without an address.
The stored inode's writable range has the client's id, but a writer that the scan finds matters only if it is connected.

**Fix.** A stored writable range whose client is not blocklisted by the end of the scan counts as a lost record. The MDS clears a client's
ranges when its session ends. This also covers a map that has lost only that client's key.

**Rejected.** Taking version 0 beside a trimmed journal for a reset. A rank that no client has used looks the same.

**Cost.** A range that outlived its session, as after an earlier stock reset, causes one needless stop.

**Test.** `test_unnoticed_session_loss.py`.
