# An export of the audit log makes a concurrent verification exit with 3

**Found by** a tester, a model, by reading the second fix in `bug-verify-state.md`, which introduced it.

**How it shows.** A mount has written and ended, and the repair is incomplete. `audit` runs during `verify`, which then says that a job or
a mount may have written to the filesystem.

**Cause.** `verify` (`src/recovery/verification.cc`) compared the version of the control object, in which `audit`
records the export.

**Fix.** Each write to the mount's log also stores a new value in the key `last_write_id`. `verify` compares that and the lease in place of the version.

**Failed attempt.** Storing the id of the last lease, and comparing the version only while a mount holds one. A killed mount keeps its lease.

**Limit.** The version is still compared for a job of an earlier release, whose mounts do not store the key.

**Test.** `test_verify_during_audit.py`. It also has a mount that starts, writes and ends during the check.
