# The reset of a flushed journal is reported as a loss after an `rmdir` (open)

**Found by** a tester, a model, who tried flushed journals against [a fix](bug-journal-reset.md). That fix introduced it.

**How it shows.** `rm -r`, `flush journal`, `fs fail` and `journal reset` give `journal-damaged` with a range of lost bytes.

**Cause.** The dirfrag of a removed directory can stay at an older version until its purge. `find_discarded_updates` takes each expired
entry that is newer than its stored dirfrag for a discarded one.

**Fix.** None yet.

**Test.** `test_reset_after_rmdir.py`. Its `rmdir` case is expected to fail.
