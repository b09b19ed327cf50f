# A damaged fnode version that no time contradicts cancels an intact journal's entries (open)

**Found by** a model, as a limit of the fix in `bug-damaged-fnode-version.md`.

**How it shows.** One bit of the version is flipped in an fnode that has no mtime, or whose rctime is in the future. A journaled file goes to
`lost+found/leaked`, and a journaled symlink vanishes.

**Cause.** `has_damaged_version` needs an mtime, and an rctime that the journal has raised.

**Not fixed; no code was tried.** A dirfrag that was exported, emptied, split and merged on a rank that has trimmed its journal also has a higher
version and no mtime, and there the entries are deleted. A fix needs evidence that the journal's rank has kept the dirfrag to its end.

**Test.** `test_damaged_version_that_no_time_contradicts`, expected to fail.
