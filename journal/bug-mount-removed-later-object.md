# An old view read removed data as zeros if object 0 was left

**Found.** By a developer, a model, who tested the limit that [the first fix](bug-mount-purged-file.md) had stated. A file of
9 MiB was truncated to 5 MiB, and only the journal had that. Before the plan, the mount served 9 MiB, of which 4 were zeros.

**Cause.** Only object 0 was asked whether the stored dentry is outdated. A truncation that ends beyond it, a purge that
has not reached it, and a purge that keeps it for a snapshot all leave it as it was.

**Fix.** Outside the repaired tree, a read that meets a hole gives ESTALE if a short object has seen a later
`truncate_seq`, or if a purge queue or a journal shows the inode's deletion. The clones are
[evidence too](bug-mount-sparse-file-with-clone.md).

**Cost.** Two more reads for each short object before a plan, and one read of the purge queues and journals per mount.

**Wrong guess.** That a truncation to an object boundary deletes whole objects, and so leaves no trace outside the journal. The MDS
empties them, and they keep the new `truncate_seq`. The test has that case, without a journal, and it needed no fix.

**Tests.** `test_old_view_does_not_take_removed_data_for_a_hole`, whose sparse file is the case in which the rule must not
apply, and `RepairedTreeTest.AnOldViewRefusesTheHolesOfAFileInThePurgeQueue`.
