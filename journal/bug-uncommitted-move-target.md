# An earlier mode returned if an MDS had served a move's uncommitted target

**Found by** a model, by reading the fix in `bug-outdated-move-log.md`.

**How it showed.** The source of a move was committed, and its target only written. The interlock was removed, a client ran `chmod 600`,
and the dentry was lost. The next recovery restored the mode 644 from the move log. It did so without any killed publisher if a journal
had the rename, because the MDS's replay creates the target.

**Cause.** `may_be_outdated` trusted each move whose source is committed. A target that the publisher never wrote, and that an MDS has
written since, looked the same. There the move log has the only copy of the inode, and it is current.

**Fix.** A publisher stores a write intent for its subtree before its first write. A target that an MDS has written is distrusted if
an intent covers it or a mount has claimed it. An inode that a journal had is trusted only if no MDS has written either dirfrag.

**Cost.** One key in the control object for each published subtree. A journaled inode in transit becomes root's, with `attributes-lost`, if
the journal is reset and an MDS then writes one of its directories.

**Second fix.** A publication by an earlier release has no intents, so the mode 644 still returned. `read_write_intents` now gives the whole
tree for such a job, which only `report` had assumed. It costs the owner of an inode in transit whose target only an MDS has written. The
test's case `no-intents` removes the intents of a current job.

**Limit.** If the plan is unreadable, only an intent for the whole tree counts.

**Tests.** `test_uncommitted_move_target.py`. It includes a target that only an MDS has written, where the owner must stay. The mount's claim
has no test.
