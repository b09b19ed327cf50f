# A damaged ancestor entry moves an intact inode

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

**A flipped number that is another directory's.** The claim looks like that of a rename which a rollback of the metadata pool has undone.
Before a descendant overrules the MDS's records, the planner now reads the holder of the claimed name, and its dentry for the backtrace's
next lower inode. If that entry's version lies between the dentry's `backtrace_version` and `version`, the inode was in that directory when
the backtrace was written, so the claim is ignored. This costs up to 50 reads for each such claim. A dentry that is lost or older than the
backtrace proves nothing, and the newest version wins with `descendant-override`.

**Still open.** If the dirfrag of `/bob` is lost, these histories leave the same claims for `/alice/thesis`:

1. The backtrace of `/bob/results/table` has the number of `thesis` by a flipped bit.
2. `table` was moved into `thesis`, which was renamed to `/bob/results`. The metadata pool was then rolled back.

A search of all dirfrags for a dentry of `table` at the backtrace's version could separate them, unless that dentry is lost too. It needs another
planner stage, and was not built. `test_intact_directory_keeps_its_path_if_the_ancestors_dentry_is_lost[directory_number]` has the first
history, and is expected to fail: `thesis` goes to `lost+found/name-collision`.

**Tests.** `test_damaged_ancestor_entry.py`, and `AncestorNumberTest`.
