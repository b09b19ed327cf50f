# A successor took an interrupted publication's writes for those of an MDS

**Found by** two testers, both models: `test_successor_killed_between_passes.py`, `test_successor_snapshot_restriction.py`, `test_successor_own_backtrace.py` and `test_client_move_in_transit.py`.

**How it showed.** A mount has written, a publication is killed or meets an outside write, and the job is replaced. A snapshot lost a file whose stored dentry had survived. A private file had
mode 0644 in a snapshot. A promoted link became 0600. A moved directory had no name in the mount until the successor published its target.

**Cause.** One write of a mount kept every write of the job, also those that nobody had seen. These can be any part of an inode's repair: the removal of a head dentry without its snapshot
copy, a snapshot dentry without the old_inode that restricts it, a backtrace without its dentry, or one end of a move.

**Fix.** A publication writes before it switches the mount's views. Retirement now rolls back each planned object whose directory is not switched and that no mount has claimed, so only whole publications stay.
The switch is now guarded by the phase. Otherwise a paused coordinator could switch directories that were rolled back.
`publish --subtree /` now writes the stray directories too. It had left a promoted link's former primary dentry there.

**Rejected.** Storing the snapshot copy with the removal, ordering the old_inode first, and planning the source of an inherited move. Each fixes one of the four.

**Cost.** One more read for a switch. A replacement after a mount's write makes three more passes over the plan, unless all directories are switched.
The writes of an interrupted publication must be repeated. They still stay if an MDS has run, the undo images are damaged, or another program has written to a journal or over an insertion.

**Test.** `test_unswitched_writes_of_replaced_job.py`.
