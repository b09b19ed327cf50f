# The state xattr omits the refusal for a truncated erasure-coded file (open)

**Found by** a tester, a model. Opening the file for writing gave EROFS, and its state was "It accepts writes."

**Cause.** [That refusal](bug-mount-erasure-coded.md) is in `TreeWriter::require_writable`, which `describe_write_state` does not call.

**Not fixed, and not yet tried.**

**Test.** `test_mount_state_of_erasure_coded_file.py`, expected to fail.
