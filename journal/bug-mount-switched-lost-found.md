# After a replacement, the mount loses the files below a switched lost+found (open)

**Found by** a tester, a model, with random histories. No object was damaged.

**Steps.** A client moves `/source/removed/file` to `/target`, and removes the directory. The MDS crashes before the purge. After
`publish --subtree /source`, the mount shows the file in that directory's old view, below the switched `/lost+found`. After a mount's write and
`plan --restart`, `/lost+found` gives EIO, and the file has no name until the new job publishes or switches `/target`. Deleted files vanish likewise.

**Cause,** by reading. The new plan gives lost+found other inode numbers, so it lacks the replaced plan's directories.
`ViewResolver::get_view_kind` returns `kCurrent` for those, although their dirfrags were never written. The root's old view still links them.

**Not fixed, and not yet tried.**

**Test.** `test_file_that_left_a_removed_directory_has_one_name` in `test_mount_lost_found_after_replacement.py`, which is expected to fail
except for its control.
