# `rmdir` removed a directory that had entries (MOUNT-11)

**Found.** By a tester, a model. With an fnode that counted no entries, `rmdir` succeeded, and three files had no path
after reopening.

**Cause.** The check trusted the stored counts.

**Fix.** It reads the dirfrags' keys.

**Cost.** One page of dentries per `rmdir`.

**Tests.** `test_mount_rmdir_nonempty.py`.
