# Replacing a symlink's file destroyed a user's save, or hung

**Found by** a tester, a model, with `test_access_symlink_race.py`. The first of two atomic saves was renamed back over the second, for 43 to 68 of 500 names.
A concurrent deletion hung the command.

**Cause.** The entry that had been moved aside went back by a rename, which replaces. After a failed rename, libcephfs 16 blocks on a lookup of the destination.

**Fix.** It goes back by a link and an unlink. If the name is taken, both versions stay, and a warning and `moved-aside` name the first. A failed rename ends the replacement.
EINVAL from the lookup of an inode that is being purged means that it is deleted.

**Cost.** None.

**Tests.** `test_restore_symlink_race.py`.
