# After a dirfrag's second loss, entries from before the first take the live names

**Found by** a tester, a model, who read the fix in `bug-name-reused-after-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, `scrub repair` empties it, and users recreate a file and a directory. The dirfrag is lost again.
`recover` gives both names to the old inodes, and the live ones go to `lost+found/name-collision`.

**Cause.** `mark_outdated_backtraces` compares a backtrace only with a contender that has a dentry. Between two backtraces, the higher
version wins, although an MDS has written the other one with a later mtime and a higher version of the parent.

**Fix.** That comparison also applies between two backtraces. It still needs both the mtime and the parent's version.

**Limits.** As in `bug-name-reused-after-dirfrag-loss.md`: not in the root directory, nor if a client is the last writer of the live file's first object.

**Cost.** One read per pool for each backtrace in such a collision.

**Tests.** `test_second_dirfrag_loss.py`, and `TwoBacktracesTest`, which also has the histories in which the version must decide.
