# The reset of a flushed journal was reported as a loss after an `rmdir`

**Found by** a tester, a model, who tried flushed journals against [a fix](log-salvage.md#updates-that-a-reset-has-discarded). That fix introduced it.

**How it shows.** `rm -r`, `flush journal`, `fs fail` and `journal reset` give `journal-damaged` with a range of lost bytes.

**Cause.** The dirfrag of a removed directory can stay at an older version until its purge. `find_discarded_updates` takes each expired
entry that is newer than its stored dirfrag for a discarded one.

**Fix.** A directory that one of those entries has in a stray directory is left out. If the `rmdir` was discarded too, the parent's
dirfrag is outdated, and reports it.

**Cost.** The range of lost bytes can then begin at the `rmdir`, after the discarded unlinks.

**Tests.** `test_reset_after_rmdir.py`. Its `rmdir` case failed before, and a discarded `rm -r` must still be reported.
