# One inode had two sets of attributes in the mount (REC-1, REC-2, MOUNT-9)

**Found.** By two testers, both models. After `publish --subtree`, a `stat` of a moved file's old name made the kernel
append at the old size, and fsynced lines were lost. While the old name was open, the new one read short and refused
writes.

**Cause.** The kernel has one inode for both names, and each lookup replaced its attributes with those of the view that it
had read.

**Fix.** Views now give only names. Once a plan is committed, attributes come from the repaired tree, which the mount
reads by overlaying the plan's planned values on unpublished directories (`MountedTree`). File data exists only in its
newest state, so an old size with it was a state that never existed.

**Other attempts.** Hiding the old name would mix the two views of its directory. Resolving only the inodes whose target
is published would leave the outdated permissions of all others.

**Cost.** An unpublished directory lists its old names with repaired attributes. A lookup in one reads the dirfrag twice.

**Tests.** `test_mount_two_names.py`, `test_mount_moved_file.py`, and
`RepairedTreeTest.AFileThatWasOpenedByItsOldNameSharesTheWritesByItsNewName`, which has no race.
