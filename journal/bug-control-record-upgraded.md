# `audit` broke a running mount of an earlier release (OPS-12)

**Found by** a model, as tester of upgrades.

**Symptom.** After `audit` of 0.2.0, a mount of 0.1.0 gave EIO, and 0.1.0's `status` failed with "trailing bytes".

**Cause.** Every update of the control record wrote all of today's fields.

**Fix.** Fields that the stored record lacks are omitted while they have their default values.

**Cost.** None.

**Test.** `test_audit_leaves_a_format_1_job_readable_for_its_running_mount`.
