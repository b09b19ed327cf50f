# A replaced hard link keeps its name after any change of its restored directory (open)

**Found by** a tester, a model, who tested [a fix](bug-hard-link-of-restored-pool.md). The bug is older than that fix, which covers only an
unchanged directory.

**How it showed.** A file replaces a hard link after a backup. The metadata pool is restored, an MDS starts, and a client removes another
name in that directory. `recover` keeps the old link, and moves the newer file to lost+found/name-collision.

**Cause.** `mark_outdated_backtraces` (`src/planner/backtrace_times.cc`) dates the link by its dirfrag's mtime, which a change of any entry
raises.

**Not fixed.** The target's ctime could be required to follow the backtrace too: creating a link raises it.

**Test.** `test_hard_link_of_used_restored_pool.py`. Each case but `control` is expected to fail.
