# A lost object of the state pool reverted the mount's operations

**Found by** two testers, both models, who removed one kind of object at a time. Without the control object, the next job
brought back removed names and an earlier mode, `cleanup` deleted the move log, and `undo` denied the job's writes. Without an
orphan directory, a file with a further hard link left the tree. A replaced job that lost an object was ignored.

**Cause.** The [first fix](bug-lost-job-object.md) covered only the newest job, and only `plan` and `recover`. The recreated
control object had no list of modified directories, which read as "none". An absent orphan directory read as an empty one.

**Fix.** Every job since the last finished one is restored, if the interlock or the state pointer shows an unfinished repair.
`undo` and `cleanup` refuse such a job and name `--restart`. After a recreated control object, the next job reads all orphan
directories, and finds the modified directories by the mount's mtime on their dirfrags. An orphan directory that was written and
is absent makes the job stale.

**Rejected.** Treating every directory with a journaled unlink as modified, as a find suggested, would cancel the unlinks in
directories that were never published.

**Cost.** One more field in the control record, and one pass over the evidence after such a loss. An inode whose only record was
in the lost orphan directory is rebuilt from its backtrace, for root only.

**Tests.** `test_lost_mount_state.py` and `test_mount_writes_after_lost_control_object.py`.
