# A damaged ancestor entry moves an intact inode (open for directories)

**Found by** a tester, a model, with one random bit flip in each of 480 backtraces, on two ranks and an erasure-coded pool.
Inodes whose dentry and own backtrace were intact went to `lost+found/name-collision`, once a top-level directory, or lost the
last bytes of their name. The journals were complete. Each case had the finding `descendant-override`.

**Cause.** A flipped parent number gives the next entry's name and version to another inode. `resolve_location` lets that claim
win, even for a regular file, which has no descendants. The inode then loses the name to its real holder, and does not return to
its own dentry. A flipped name length shifts the name's last byte into the version, and the decoder accepts the spare byte at the
end of the entry.

**Fix.** Descendants' claims about an inode whose attributes are a file's are ignored. An entry of encoding version 2 with spare bytes makes
the backtrace corrupt.

**Cost.** Such a backtrace no longer names its own inode either.

**Still open,** and not tried: a flipped number that is another directory's. The claim looks like that of a rename which a rollback of the metadata
pool has undone. Only the descendant's own dentry contradicts it, and the planner does not join the two.

**Tests.** `test_damaged_ancestor_entry.py`. Its `directory_number` case is expected to fail.
