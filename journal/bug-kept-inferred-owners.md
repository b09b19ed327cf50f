# `--restart` kept the owners that an earlier release had inferred

**Found by** a tester, a model. 0.1.0 had published a plan with `--infer-owners`, and a mount had written. After the upgrade, `recover --restart`
left a private file with another user's uid and mode 0664.

**Cause.** The mount's write rules out a rollback, and the new job takes a stored dentry for intact.

**Fix.** The new job reads the inferred owners from the audit log of each replaced job of an earlier format. An inode that still has that uid
becomes accessible to root only. Its `attributes-lost` is in the replaced job's audit log. One that has been given another owner stays.

**Rejected.** Treating the dentry as lost, so that today's rule infers again. That would drop what the mount has set since, such as xattrs and times.

**Cost.** Right guesses of 0.1.0 and 0.2.0 are revoked too, even with `--infer-owners`. The report lists the likely owners. If the old audit log is
damaged, its owners stay, with a warning.

**Test.** `test_kept_writes_of_replaced_job.py`.
