# An export of the audit log makes a concurrent verification exit with 3 (open)

**Found by** a tester, a model, by reading the second fix in `bug-verify-state.md`, which introduced it.

**How it shows.** A mount has written and ended, and the repair is incomplete. `audit` runs during `verify`, which then says that a job or
a mount may have written to the filesystem.

**Cause.** `read_publication_progress` (`src/recovery/verification.cc`) compares the version of the control object, in which `audit`
records the export.

**Test.** `test_verify_during_audit.py`.
