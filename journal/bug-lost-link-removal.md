# A later deletion destroyed a removed hard link in its snapshot (SNAP-12)

**Found.** By a tester, a model. A link on rank 0 was removed, and the journal of the file's rank 1 was lost. The snapshot
was right after the recovery, and gave EIO once the file's last name was removed.

**Cause.** An unlink adds the link's snapshots to the past parents of the file's realm. That update was lost, and the plan
left the realm of an inode alone if it kept its location.

**Fix.** If a journal is damaged, a file's realm gets each snapshot that one of its snapshot dentries has and it lacks.
That does not depend on the link count, so it also covers a link whose creation and removal are both lost.

**Cost.** Such a file may be rewritten although a surviving link would have kept those snapshots.

**Tests.** `test_snapshots_lost_link_removal.py`, `RemovedLinkTest`.
