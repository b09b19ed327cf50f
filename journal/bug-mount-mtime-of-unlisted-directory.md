# A mount shows an outdated mtime for a published directory that it has not read

**Found by** a tester, a model, with random system calls that were compared with ext4, on Ceph 16 and 18.

**Steps.** A mount creates a file in a repaired and published directory. On another mount, or after a remount, `stat` gives the
directory's earlier mtime until a listing or a lookup in it. A healthy directory has the new mtime at once.

**Cause.** `DirectoryReader::read_unaccounted_mtime` reads no fnode unless the view is `kCurrent`. A view becomes that only when the process has
read the directory's commit, and this function does not call `confirm_view`. The test of
[an earlier bug](bug-mount-published-directory-mtime.md) lists the directory first.

**Fix.** It confirms an unpublished view before it relies on it.

**Cost.** Each `stat` of an unpublished directory that the plan changes reads the commit table.

**Test.** `test_mount_mtime_of_unlisted_directory.py`, which failed before, except for its control.
