# With a clock offset and an incomplete journal, a deleted hard link returns (open)

**Found by** a tester, a model, who read the fix in `bug-fnode-version-with-clock-offset.md`.

**How it shows.** The history is that of the earlier bug, but rank 0's journal starts with a reset by `cephfs-journal-tool`, or has an
unrelated damaged entry. The deleted hard link returns, with `link-restored`.

**Cause.** With an incomplete journal, `has_damaged_version` ignores an export even if its event is readable.

**Not fixed.**

**Test.** `test_fnode_version_with_incomplete_journal.py`, whose `ahead` cases are expected to fail.
