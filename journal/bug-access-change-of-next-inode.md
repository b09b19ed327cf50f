# One directory's change of access applied to the following ones

**Found by** a developer, a model, by reading. [A fix](bug-private-name-of-new-directory.md) had introduced it.

**Cause.** `InodeEvidence::reset` did not clear `has_journaled_access_change`. After one journaled `chmod` of a directory, the task's later directories counted as changed too, and their former names were hidden from
their readers. That exposes nothing, but the audit log then depends on how the inodes are divided among tasks.

**Fix.** It is cleared. **Cost.** None. **Test.** `inode_evidence_test.cc`.
