# A replacement reverts a chown to the uid that an earlier release had inferred

**Found by** a tester, a model, who read the fix in `bug-kept-inferred-owners.md`. It is a regression of that fix.

**How it showed.** After an upgrade, `--restart` revoked an inferred owner. The operator set that owner again through the mount. A second
`--restart` gave the file to root with mode 0600, and reported only `journal-update`. A group and mode that were set through the
earlier release's mount were lost at the first replacement.

**Cause.** `revoke_owner` compares only the uid with the inferred one, and runs for every successor of the earlier job.

**Fix.** An inferred owner is not revoked if a later job, whose writes have stayed, found another uid or committed the directory of its own
revocation. If that job's evidence is unreadable, the owner is revoked again.

**Rejected.** Keeping a group or mode that was set while the inode had the inferred uid. Root and the wrongly inferred owner leave the same
dentry after `chmod 666`, and the second must not keep access. The inode now gets `attributes-lost` in the new job.

**Cost.** One lookup in each later job's evidence for each inferred owner. A chown to the inferred uid before the first replacement cannot
be told from the inference, and is revoked.

**Test.** `test_owner_set_after_inference.py`.
