# A moved inode had two names or none, and a published subtree gave EIO (L29, OPS-3a)

**Found.** By testers, all models. After `publish --subtree` of one end of a move, the mount showed both names or neither.
A write below the old name of a directory reached the moved directory, although a new one had taken that name. A published
subtree gave EIO if an ancestor's split was only in the journal.

**Cause.** Directories changed their views one by one, and a subtree took along only its rebuilt or moved ancestors.

**Fix.** Before its first commit, a publication switches views in one write (`publish/view_switch.h`): those of the
subtree, of its ancestors, and transitively of the other ends of their moves. The mount reads a switched directory from
the plan, and refuses writes to it until its commit. A full publication, or a closure of more than 20,000 directories,
switches all.

**Other attempts.** Writing and committing the other ends too would make an urgent subtree wait for them, and its commits
would still not be atomic. Switching every view at the first commit is simpler, but ends the publication by directory.

**Cost.** The first `--subtree` reads the plan once more. An old view needs a third read to be confirmed. More directories
show their repaired view ahead of those below them.

**Tests.** `ViewSwitchTest`, `test_subtree_publication.py`, `test_mount_replaced_directory.py`,
`test_mount_partial_publication.py`, and the promise check's `publication_order`.
