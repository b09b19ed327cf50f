# A damaged fnode version that no time contradicts cancelled an intact journal's entries

**Found by** a model, as a limit of the fix in `bug-damaged-fnode-version.md`.

**How it showed.** One bit of the version was flipped in an fnode that had no mtime, or whose rctime was in the future. A journaled file went to
`lost+found/leaked`, and a journaled symlink vanished.

**Cause.** `has_damaged_version` needed an mtime, and an rctime that the journal had raised.

**Fix.** Each new or removed entry raises `fragstat.change_attr`, so a lower one also shows the earlier fnode. A dirfrag that another rank has
emptied, split and merged has a lower one too, and no mtime. An fnode without an mtime is therefore damaged only if a journal without loss
has changed the dirfrag, and has not exported it or an ancestor since.

**Rejected.** The object's mtime: a tool or a copy that damages the header also sets it.

**Still open.** After an export or lost entries, these histories leave the same fnode and journal, and the fnode is believed:

1. The journaled entries exist, and a bit of the empty dirfrag's version has flipped.
2. The lost entries or another rank removed them, and the dirfrag was split, merged and stored.

`test_damaged_version_of_an_empty_dirfrag_after_lost_journal_entries[damaged]` has the first, and is expected to fail.
`CommittedVersionTest.FnodeWithoutAnMtimeApplies*` have the second.

**Cost.** One evidence record and about 20 bytes of memory for each dirfrag that a journal changes.

**Tests.** `test_damaged_version_that_no_time_contradicts`, and `CommittedVersionTest.FnodeWithoutAnMtime*`.
