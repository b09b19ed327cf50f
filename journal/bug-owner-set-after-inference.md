# A replacement reverts a chown to the uid that an earlier release had inferred

**Found by** a tester, a model, who read the fix in `bug-kept-inferred-owners.md`. It is a regression of that fix.

**How it showed.** After an upgrade, `--restart` revoked an inferred owner. The operator set that owner again through the mount. A second
`--restart` gave the file to root with mode 0600, and reported only `journal-update`. A group and mode that were set through the
earlier release's mount were lost at the first replacement.

**Cause.** `revoke_owner` compares only the uid with the inferred one, and runs for every successor of the earlier job.

**Fix.** None yet.

**Test.** `test_owner_set_after_inference.py`, expected to fail.
