# An intact file becomes root's after a stock journal reset and a later dirfrag loss (open)

**Found by** a tester, a model, who tried stale backtraces against [a fix](bug-shared-inode-number.md). That fix introduced it.

**How it shows.** Root moves a user's file out of root's directory. `recover_dentries` and `journal reset` follow a crash, and the MDS
serves again. After the loss of that directory's dirfrag, the file gets uid 0, gid 0 and mode 0600, with `inode-reused`.

**Cause.** `check_backtrace_owner` takes complete journals as proof that no rename explains the backtrace. A journal counts as complete
once its reset event is trimmed.

**Fix.** None yet.

**Test.** `test_owner_after_stock_reset.py`. Its `reset` case is expected to fail.
