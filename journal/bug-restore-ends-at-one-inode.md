# One inode's error ended every `restore-attributes`

**Found by** a tester, a model, with `test_access_operator_key.py` and `test_access_mds_errors.py`. With the key of `create-keys`, one quota or pin made each run exit
with 1. So did a nameless file of a subvolume, and a lost symlink below a full quota.

**Cause.** The key lacked the MDS capability `p`. Every error of the MDS was fatal, and the next run began with the same pending record.

**Fix.** The key has `allow rwp`, which `create-keys` adds to an existing one. An error that is not the session's or the key's gives the inode the reason `mds-error`, and
its record stays pending. Only clients enforce quotas, so the command's client ignores them.

**Cost.** No link or rename enters a subvolume, so such a file stays in lost+found, with its attributes.

**Tests.** `test_restore_mds_errors.py`.
