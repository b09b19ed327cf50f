# Another filesystem's purge queue sent live files to lost+found

**Found.** By a model that repeated field incidents (`foreign_purge_queue_imported`).

**Cause.** Every item deleted the inode with its number.

**Fix.** An item that was queued before the btime of a stored, linked inode is of an earlier inode, and is ignored.

**Rejected.** Ignoring the queue wherever a dentry survives: a rolled-back dirfrag looks the same, and the purge may have
begun.

**Limit.** A foreign item that is later than the inode cannot be told from its own.

**Cost.** None.

**Tests.** `PurgeItemFromBeforeTheInodeDeletesNothing` and `LaterPurgeItemDeletesTheInode`.
