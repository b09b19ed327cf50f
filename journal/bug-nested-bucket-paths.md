# A user's report hid paths in a very large lost+found

**Found by** a tester, a model, by reading 0.4.0. No script: it takes over 10 million entries with one finding code.

**Cause.** Further buckets then go one level down. The check that a path in lost+found repeats only known names took the second bucket for the entry, and the entry for a foreign name.

**Fix.** After a component without a name, the check skips the next one if that starts with a regular inode number. Any other hex name, such as a hash, still hides the path.

**Cost.** None that was measured. A user's own name of 11 or 12 hex digits directly below a nameless entry can be shown.

**Test.** `RowSelectorTest.PathBelowALostFoundEntryIsShownOnlyIfThePreviousPathHasAllItsNames`, which fails on the former code.
