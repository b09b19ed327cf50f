# Without damage, a renamed file returned to its name in a snapshot

**Found by** the feature workload, seed 83110 on Ceph 16: a snapshot, `mv /r2/f10 /r0/f42`, a failover, and a crash. `recover` moved the
file back to `/r2/f10`, with `possibly-deleted`. Two replays had it at `/r0/f42`.

**Cause.** The head dentry had version 236. The backtrace named `/r2/f10` at version 254, which is that of the inode in the snapshot dentry
there, and its object was last written after the rename and the failover. So the MDS seems to have written the backtrace of the snapshot's
inode; that is inferred from these records. The highest version won.

**Fix.** With complete journals, a backtrace decides nothing and is rewritten if a primary snapshot dentry of the file has its location,
and ends before the head's `first`. A move back would have left a dentry or a journal entry there.

**Wrong guess.** That the backtrace was older than the dentry's ctime, so that times could order them.

**Cost.** A file that was moved away and back stays at its stored name if the move back is lost, and the journals are complete again, as
after a rollback of the metadata pool.

**After a journal loss,** a lost entry may have moved the file back, but at a version of its own. So the backtrace is ignored only if it has the
version of the inode in the stored snapshot dentry. The planner reads that dentry from the 25 frags that can hold the name under the default hash.
A new evidence record was rejected: it would renumber the plain records of format 3.

**Tests.** `SnapshotBacktraceTest`. The seed's image failed before the first fix, and passes with it.
