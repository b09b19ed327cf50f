# A moved and lost directory counts as purged (open)

**Found by** a tester, a model, who tested [a fix](bug-backtrace-of-removed-snapshot.md). That fix introduced it.

**Steps.** After any snapshot, a file moves into a directory, which then moves too. That directory's dentry and dirfrag are lost, and the file's
former dirfrag is rolled back. The file stays at its outdated dentry, with only `backtrace-stale`.

**Cause.** `SupersededLinkFinder::is_superseded` finds the directory's former parent intact and newer, and concludes that it was purged.

**Fix.** None has been tried. The earlier fix stays, because its bug moved files without any damage, whereas this one needs three damaged dirfrags.

**Test.** `test_backtrace_below_moved_directory.py`. Its `snapshot` case is expected to fail.
