# When a stored fnode's version is believed

A stored version above the journal's cancels that journal's entries, so one flipped bit can drop them. The entries below are the steps to
today's rule, and two of them are regressions of the step before. The rule: the version is damaged if the fnode's times or `change_attr` are
earlier than the journal's, unless a readable event has exported the dirfrag since its last change.

The earlier steps also asked whether the journal was complete, with opposite answers for an fnode with and without an mtime. Dropping that
question deleted a parameter and two branches, and fixed both open cases.

**Cost.** If lost entries held a removal, a split and a merge, the removed names return. That is a
[lost removal](../docs/limits.md), and errs towards keeping names; `FnodeWithoutAnMtimeCancelsNothingAfterLostEntries` had asserted the opposite.
A flipped version in an exported directory is still believed.

## A flipped bit cancels the entries of an intact journal

**Found by** a tester, a model. After one bit of a stored fnode's version was flipped, the directory lost every entry that only the
journal had. A new and a renamed file went to lost+found as `leaked`. An empty file, a symlink and a directory were dropped with
no finding. Stock replay keeps them all.

**Cause.** `find_committed_versions` takes a stored version beyond the journal's range for another rank's later write, also if
there is only one rank, and although the fnode's mtime is older than the journal's.

**Fix.** A stored fnode whose rctime is older than the journal's, and whose mtime is no newer, is the earlier one, whatever its version.

**Limits.** A split or merge on another rank restarts both times, so an fnode without an mtime is believed. So is one whose rctime
the journaled changes did not raise. [A damaged version that no time contradicts](#a-damaged-version-that-no-time-contradicts) narrows both.

**Cost.** None.

**Tests.** `EarlierFnodeWithADamagedVersionCancelsNothing` and its two controls, and `test_damaged_fnode_version.py`.

## A damaged version that no time contradicts

**Found by** a model, as a limit of the fix in [A flipped bit cancels the entries of an intact journal](#a-flipped-bit-cancels-the-entries-of-an-intact-journal).

**How it showed.** One bit of the version was flipped in an fnode that had no mtime, or whose rctime was in the future. A journaled file went to
`lost+found/leaked`, and a journaled symlink vanished.

**Cause.** `has_damaged_version` needed an mtime, and an rctime that the journal had raised.

**Fix.** Each new or removed entry raises `fragstat.change_attr`, so a lower one also shows the earlier fnode. A dirfrag that another rank has
emptied, split and merged has a lower one too, and no mtime. An fnode without an mtime is therefore damaged only if a journal without loss
has changed the dirfrag, and has not exported it or an ancestor since.

**Rejected.** The object's mtime: a tool or a copy that damages the header also sets it.

**Undecidable.** After an export or lost entries, these histories leave the same fnode and journal. The fnode was believed in both cases, and
now is only after a readable export:

1. The journaled entries exist, and a bit of the empty dirfrag's version has flipped.
2. The lost entries or another rank removed them, and the dirfrag was split, merged and stored.

`test_damaged_version_of_an_empty_dirfrag_after_lost_journal_entries[damaged]` has the first.
`CommittedVersionTest.FnodeWithoutAnMtimeApplies*` have the second.

**Cost.** One evidence record and about 20 bytes of memory for each dirfrag that a journal changes.

**Tests.** `test_damaged_version_that_no_time_contradicts`, and `CommittedVersionTest.FnodeWithoutAnMtime*`.

## A clock offset makes an intact fnode count as damaged

**Found by** a tester, a model, who read the fix in [A damaged version that no time contradicts](#a-damaged-version-that-no-time-contradicts).

**How it shows.** A client whose clock is ahead creates entries on rank 0. Rank 1 imports the directory, splits and merges it, and
stores it after another client has deleted them. Without damage, `recover` restores a symlink, a hard link and a purged file from
rank 0's journal.

**Cause.** The merge restarts `change_attr`, and the deletion sets an mtime that precedes the journaled one. `has_damaged_version` takes
that for an earlier fnode. It considers the export only if the fnode has no mtime.

**Fix.** If the journal is complete, a version counts as damaged only if a rank has changed the dirfrag and has not exported it since.

**Rejected,** without code. Dropping only the comparison of `change_attr`: a split also recomputes the rctime, from the remaining inodes.
Comparing with the fnode of the journal's first change: a later fnode can have the same counts by chance, with no damage.

**Cost.** This undoes part of [A flipped bit cancels the entries of an intact journal](#a-flipped-bit-cancels-the-entries-of-an-intact-journal). A damaged version is again believed if the dirfrag was exported after its last
journaled change. That takes a flipped bit, and this bug took no damage.

**Tests.** `test_fnode_version_with_clock_offset.py` and `FnodeWithEarlierTimesAppliesAfterAnExport`. `EarlierFnodeCancelsNothing*` have the opposite cases.

## A damaged version hides a journaled symlink after an export

**Found by** a tester, a model, who read the fix in [A clock offset makes an intact fnode count as damaged](#a-clock-offset-makes-an-intact-fnode-count-as-damaged). That fix introduced it.

**How it shows.** Rank 0 journals a symlink, and exports its directory. After a crash, one bit of the stored fnode's version is flipped.
The recovered tree lacks the symlink, with no finding at its path. Both journals are complete, and both have the symlink.

**Cause.** `has_damaged_version` believes every exported fnode. The importing rank's journal still has the import, and so shows that it
has changed nothing since, but only an update event makes a dirfrag count as retained.

**Fix.** A finished import retains its changed dirfrags, as an update does.

**Limit.** By reading, the version is still believed once the importing rank has trimmed that event.

**Test.** `test_fnode_version_after_export.py`, whose `damaged` case failed before.

## A clock offset and an incomplete journal

**Found by** a tester, a model, who read the fix in [A clock offset makes an intact fnode count as damaged](#a-clock-offset-makes-an-intact-fnode-count-as-damaged).

**How it shows.** The history is that of the earlier bug, but rank 0's journal starts with a reset by `cephfs-journal-tool`, or has an
unrelated damaged entry. The deleted hard link returns, with `link-restored`.

**Cause.** With an incomplete journal, `has_damaged_version` ignored an export even if its event was readable.

**Fix.** Readable exports count in any journal.

**Test.** `test_fnode_version_with_incomplete_journal.py`, whose `ahead` cases failed before.
