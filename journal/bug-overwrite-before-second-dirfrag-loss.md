# An overwritten file loses its name after its dirfrag's second loss (open)

**Found by** a tester, a model, who read the fix in `bug-second-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, a user recreates a file and later overwrites it, and the dirfrag is lost again. With complete
journals, `recover` gives the name to the file from before the first loss.

**Cause.** `has_later_backtrace` ignores a backtrace whose object a client has written last, although it has the higher version of the
parent and the later mtime.

**Not fixed.** No code was tried. With complete journals, a client's mtime already dates a backtrace against a dentry.

**Test.** `test_overwrite_before_second_dirfrag_loss.py`, whose `overwritten` case is expected to fail.
