# A flipped bit in an fnode's version cancels the entries of an intact journal

**Found by** a tester, a model. After one bit of a stored fnode's version was flipped, the directory lost every entry that only the
journal had. A new and a renamed file went to lost+found as `leaked`. An empty file, a symlink and a directory were dropped with
no finding. Stock replay keeps them all.

**Cause.** `find_committed_versions` takes a stored version beyond the journal's range for another rank's later write, also if
there is only one rank, and although the fnode's mtime is older than the journal's.

**Fix.** A stored fnode whose rctime is older than the journal's, and whose mtime is no newer, is the earlier one, whatever its version.

**Limits.** A split or merge on another rank restarts both times, so an fnode without an mtime is believed. So is one whose rctime
the journaled changes did not raise. `bug-undated-fnode-version.md` narrows both.

**Cost.** None.

**Tests.** `EarlierFnodeWithADamagedVersionCancelsNothing` and its two controls, and `test_damaged_fnode_version.py`.
