# A chmod through the mount gave a user a colleague's lost file

**Found by** a tester, a model, with `test_inference_after_mount_chmod.py`.

**How it showed.** The owner of a shared project closed it to 0700 through the mount. After `--restart`, both `--infer-owners` and `restore-attributes --infer` gave him a colleague's lost file in it,
as being in his private directory.

**Cause.** The successor took the modes that it found for those at the failure.

**Fix.**

- `restore-attributes` takes each ancestor's mode from the oldest job that has recorded it, so a later change counts as a user's.
- The planner has no access to those records. The mount marks the job before it changes the owner or mode of a directory that it has not created, and a successor then infers no owner. Any write of an earlier release's mount counts as such a change.

**Wrong guess.** A first version also compared the ancestors, in case a user moves one into his home. Its test showed that the mount refuses every rename between directories.

**Cost.** One write for each such chmod or chown. After a harmless one, the owners come from `restore-attributes --infer` instead of the repair. A predecessor whose state is lost leaves no evidence of the change.

**Tests.** `test_inference_after_mount_chmod.py`.
