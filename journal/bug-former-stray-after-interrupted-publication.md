# A file that the mount deleted returns in lost+found after a second `--restart`

**Found by** a tester, a model, as a gap of [the fix for former strays](bug-mount-unlink-after-reintegration.md). No object was damaged.

**Steps.** An MDS reintegrates 20 strays and crashes. The mount deletes the files. Run `plan --restart`, write through the mount, kill `publish`
while it commits directories, and run `recover --restart`. Two of the files return in `lost+found/unlinked`.

**Cause,** from the audit log. `assign_versions` (`src/merge/names.cc`) raises the orphan's version only within the contest for its stray name.
The second job stores the stray dentry at version 61. For the third job, that dentry outdates the orphan, and the journal's null dentry at
version 129 cancels it.

**Fix.** If the newest copy of the inode is stored in the orphan's stray directory, the orphan keeps its claim, at that copy's version. The
attributes still come from the stored copy.

**Test.** `test_former_stray_after_interrupted_publication.py`. It depends on the stray directory and the versions that the MDS selects.
