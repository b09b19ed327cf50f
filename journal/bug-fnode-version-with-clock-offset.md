# A clock offset makes an intact fnode count as damaged, and deleted entries return

**Found by** a tester, a model, who read the fix in `bug-undated-fnode-version.md`.

**How it shows.** A client whose clock is ahead creates entries on rank 0. Rank 1 imports the directory, splits and merges it, and
stores it after another client has deleted them. Without damage, `recover` restores a symlink, a hard link and a purged file from
rank 0's journal.

**Cause.** The merge restarts `change_attr`, and the deletion sets an mtime that precedes the journaled one. `has_damaged_version` takes
that for an earlier fnode. It considers the export only if the fnode has no mtime.

**Fix.** If the journal is complete, a version counts as damaged only if a rank has changed the dirfrag and has not exported it since.

**Rejected,** without code. Dropping only the comparison of `change_attr`: a split also recomputes the rctime, from the remaining inodes.
Comparing with the fnode of the journal's first change: a later fnode can have the same counts by chance, with no damage.

**Cost.** This undoes part of `bug-damaged-fnode-version.md`. A damaged version is again believed if the dirfrag was exported after its last
journaled change. That takes a flipped bit, and this bug took no damage.

**Limit.** If the journal is not complete, an fnode with earlier times still counts as damaged, since an export may be unknown.

**Tests.** `test_fnode_version_with_clock_offset.py` and `FnodeWithEarlierTimesAppliesAfterAnExport`. `EarlierFnodeCancelsNothing*` have the opposite cases.
