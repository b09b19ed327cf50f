# An old view read removed data as zeros if object 0 was left

**Found.** By a developer, a model, who tested the limit that [the first fix](bug-mount-purged-file.md) had stated. A file of
9 MiB was truncated to 5 MiB, and only the journal had that. Before the plan, the mount served 9 MiB, of which 4 were zeros.

**Cause.** Only object 0 was asked whether the stored dentry is outdated. A truncation that ends beyond it, a purge that
has not reached it, and a purge that keeps it for a snapshot all leave it as it was.

**Fix.** Outside the repaired tree, a read that meets a hole gives ESTALE if a short object has seen a later
`truncate_seq`, if its newest clone is longer than its head, or if a purge queue lists the inode.

**Cost.** Two more reads for each short object before a plan, and one read of the purge queues per mount.

**Limit.** A truncation to an object boundary deletes whole objects and leaves no trace outside the journal. An old view
reads no journal, so it takes those objects for holes.

**Tests.** `test_old_view_does_not_take_removed_data_for_a_hole`, whose sparse file is the case in which the rule must not
apply, and `RepairedTreeTest.AnOldViewRefusesTheHolesOfAFileInThePurgeQueue`.
