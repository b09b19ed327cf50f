# The mount used outdated owners, modes, ACLs and layouts (INPUT-3, MOUNT-3, OPS-3b)

**Found.** By three testers, all models. With a `chmod` or ACL change only in the intact journal, other users read and
removed files through the mount, and new files inherited a revoked ACL and missed their RADOS namespace.

**Cause.** A directory's attributes are in its parent's dirfrag, and that parent's old view gave them to the kernel and to
new inodes.

**Fix.** With a plan, attributes come from the repaired tree: see [bug-mount-two-views.md](bug-mount-two-views.md). Only
root and the mount's own user have access where permissions are unknown: before a plan, and by a name that the repaired
tree lacks, whose inode may now be in a private directory. The kernel caches nothing from those states.

**Cost.** Other users wait for the plan.

**Tests.** `test_access.py`, `test_mount_ancestor_attributes.py`, `test_subtree_publication.py`,
`RepairedTreeTest.OnlyRootHasAccessWhileThePermissionsAreUnknown`.
