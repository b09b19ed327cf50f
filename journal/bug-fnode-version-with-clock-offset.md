# A clock offset makes an intact fnode count as damaged, and deleted entries return (open)

**Found by** a tester, a model, who read the fix in `bug-undated-fnode-version.md`.

**How it shows.** A client whose clock is ahead creates entries on rank 0. Rank 1 imports the directory, splits and merges it, and
stores it after another client has deleted them. Without damage, `recover` restores a symlink, a hard link and a purged file from
rank 0's journal.

**Cause.** The merge restarts `change_attr`, and the deletion sets an mtime that precedes the journaled one. `has_damaged_version` takes
that for an earlier fnode. It considers the export only if the fnode has no mtime.

**Not fixed.**

**Test.** `test_fnode_version_with_clock_offset.py`, whose `ahead` case is expected to fail.
