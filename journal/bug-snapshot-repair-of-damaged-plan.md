# A damaged plan cost a snapshot the file that a killed publication was moving

**Found by** a developer, a model, as a variant of `test_successor_killed_between_passes.py`. It was a known issue.

**How it showed.** A publisher is killed between the removal of a head dentry and the write of its snapshot copy, and the job's runs are then lost. The successor's snapshot lacked the file.

**Cause.** The successor read [unfinished snapshot repairs](bug-partial-snapshot-repair.md) from the plan, and the move log has only the head dentry.

**Fix.** Before its first write, a publication stores the planned dentries of each inode that gets a snapshot dentry, in plain omap objects like the move log's. One entry has all of an inode's, so a
snapshot dentry never comes without the old_inode that restricts it. A successor reads that log if the plan is not wholly readable.

**Rejected.** Storing the copy in the first pass. Its old_inode can be in a dentry of the second, so a private file would be readable in the snapshot. Reading only the log: the jobs of 0.4.0 have none.

**Cost,** counted from the code. Without snapshots, one read beside the move log's stages. With them, a second shuffle of the changed dentries, also beside those stages, and one omap entry for each such inode.
A successor of a job without a readable plan or without snapshots has one more stage, with one read for each shard.

**Tests.** `test_snapshot_keeps_that_file_without_the_replaced_plan` and `test_that_entry_is_restricted_without_the_replaced_plan`.
