# A file that was created after its dirfrag's loss loses its name to an overwritten older file

**Found by** a model, as a limit of the fix in `bug-entries-created-after-loss.md`.

**How it shows.** `notes` is overwritten in place, its dirfrag is lost, and users create a new `notes`. After a journal loss, the old file
has the name, and the new one is in `lost+found/name-collision`.

**Cause.** After a journal loss, an object's mtime dates its backtrace only if an MDS was its last writer.

**Fix.** The new file has a backtrace with the same name. Each backtrace records the version of the parent's inode, which the loss of a dirfrag does
not restart. A backtrace is also outdated if an MDS has written the dentry's own with both a later mtime and a higher version of the parent.

**Rejected.** Dating every backtrace by its mtime reverted renames, since a recovery writes backtraces without raising it. The parent's version
alone is stale on a peer rank, and `cephfs-data-scan` restarts it.

**Still open.** A name in the root directory has no such entry, and the new file's backtrace may be unwritten, or its object overwritten.
The highest version then wins, with `name-collision`. These histories leave a dentry, and another file's backtrace with a higher version and an
earlier mtime that a client has set:

1. The dirfrag was lost, and the dentry's file was created afterwards.
2. The other file replaced the dentry's file by a rename whose journal entry is lost. A client with a slower clock then overwrote it.

With two backtraces below the root, the parent's versions usually differ, but they alone prove nothing, as above.
`test_new_file_keeps_its_name_if_a_client_last_wrote_both_files` has the first history, and is expected to fail.

**Cost.** One more read per pool for each such collision.

**Tests.** `test_new_file_keeps_its_name_if_a_client_last_wrote_the_lost_one`, and `LaterBacktraceTest`.
