# A restored dirfrag from before a split hides `snapshot-entries-lost` (open)

**Found by** a tester, a model, who tested [a fix](bug-snapshot-entries-lost-in-split.md). That fix introduced it.

**How it showed.** A dirfrag is split after a backup, and gets hard links, a snapshot and journaled updates. One leaf is lost, and `rados
import --no-overwrite` restores the split dirfrag. The snapshot lacks 6 of 80 entries, without `snapshot-entries-lost`. `entries-missing`
and `snapshot-incomplete` are still reported.

**Cause.** `is_in_unfinished_split` (`src/merge/snapshot_resolution.cc`) accepts any journaled fnode of the leaf, not only that of a split,
and any stored ancestor that matches its own outdated fnode.

**Not fixed.** The rule could require the split's own journal event, or that the leaf ends up without missing entries.

**Test.** `test_snapshot_entries_of_restored_dirfrag.py`. Each case but `control` is expected to fail.
