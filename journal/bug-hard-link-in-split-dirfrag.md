# A split gives a new hard link's name to a lost file (open)

**Found by** a tester, a model, who tested [a fix](bug-hard-link-of-restored-pool.md). That fix introduced it.

**How it showed.** An MDS serves a directory after the loss of its dirfrag. A client creates a hard link with a lost file's name, and the
MDS splits the dirfrag. `recover` removes the link, and the name has the lost file's content. Without the split, the link stays.

**Cause.** A split stores each new leaf with a `fragstat.mtime` of 0. `mark_outdated_backtraces` (`src/planner/backtrace_times.cc`) dates
the link by the earlier of that mtime and the leaf's last write, which is then 0.

**Not fixed.** A leaf without an mtime could be dated by the directory's `dirstat.mtime`, or by its last write alone, as before that fix.

**Test.** `test_hard_link_in_split_dirfrag.py`. Each case but `control` is expected to fail.
