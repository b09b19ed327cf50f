# The state xattr omits the refusal for a truncated erasure-coded file

**Found by** a tester, a model. Opening the file for writing gave EROFS, and its state was "It accepts writes."

**Cause.** [That refusal](bug-mount-erasure-coded.md) is in `TreeWriter::require_writable`, which `describe_write_state` does not call.

**Fix.** Both make that check, which no longer needs the lease.

**Test.** `test_mount_state_of_erasure_coded_file.py`.
