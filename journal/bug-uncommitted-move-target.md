# An earlier mode returns if an MDS has served a move's target that was written and not committed (open)

**Found by** a model, by reading the fix in `bug-outdated-move-log.md`.

**How it shows.** The source of a move is committed, and its target is only written. The interlock is removed, a client runs `chmod 600`, and
the dentry is lost. The next recovery restores the mode 644 from the move log.

**Cause.** `may_be_outdated` trusts each move whose source is committed.

**Not fixed.** A target that the publisher never wrote, and that an MDS has written since, looks the same. There the move log has the only copy
of the inode, and it is current.

**Test.** `test_uncommitted_move_target.py`, expected to fail. It removes the commit in place of killing the publisher.
