# After a dirfrag's second loss, entries from before the first take the live names (open)

**Found by** a tester, a model, who read the fix in `bug-name-reused-after-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, `scrub repair` empties it, and users recreate a file and a directory. The dirfrag is lost again.
`recover` gives both names to the old inodes, and the live ones go to `lost+found/name-collision`.

**Cause.** `mark_outdated_backtraces` compares a backtrace only with a contender that has a dentry. Between two backtraces, the higher
version wins, although an MDS has written the other one with a later mtime and a higher version of the parent.

**Not fixed.**

**Test.** `test_second_dirfrag_loss.py`, whose `second-loss` case is expected to fail.
