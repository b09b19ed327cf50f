# Later snapshots of a rebuilt subvolume's hard links followed the file

**Found.** By a tester, a model. After the loss of a subvolume's dentry, a snapshot inside it was allowed, and a hard link
in it read later writes.

**Cause.** The MDS leaves a subvolume's hard links out of the global snap realm, and relies on the subvolume's flag to
refuse nested snapshots. The rebuilt directory has no flag.

**Fix.** A file with hard links and no global realm joins it if any of its ancestors has lost its attributes.

**Rejected.** Restoring the flag. Nothing shows which of several rebuilt ancestors had it.

**Cost.** Those dentries are rewritten. A plan with changes reads the ancestors of each hard-linked file in a subvolume.

**Tests.** `test_rebuilt_subvolume.py`, `SnapshotRealmTest.HardLinksJoinTheGlobalRealmOnlyBelowARebuiltDirectory`.
