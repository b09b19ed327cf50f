# After a journal reset, the mount reads zeros from a deleted file

**Found by** a tester, a model. A hard-linked file was snapshotted and deleted, and the journal was reset with
`cephfs-journal-tool`. Before the plan, the mount still listed the file, and returned zeros without an error. A journal
that has lost its tail gives the same result.

**Cause.** [An earlier fix](bug-mount-sparse-file-with-clone.md) reads the clones only if a journal is incomplete. Both of
these journals look complete to `RemovedDataDetector`. Before that fix, the read gave ESTALE.

**Fix.** No journal can be known to be complete, so the clones are always read.

**Test.** `test_mount_deleted_file_after_journal_reset.py`.
