# After the plan, an old name serves a partly purged file with zeros

**Found by** a tester, a model. The MDS was killed while it purged a file of 100 MiB whose unlink was only in the journal.
Before the plan, the old name gave ESTALE. After the plan it gave 100 MiB with no error, of which the first 1.3 MiB were zeros.

**Cause.** The plan puts the inode in `lost+found/deleted`, so its entry is current. `Filesystem::open_file` and
`confirm_holes` look for [removed data](bug-mount-removed-later-object.md) only in an inode that is not.

**Fix.** A descriptor remembers that it was opened before the plan or by an obsolete name, and its holes are always checked. Under
its name in `lost+found`, the file reads as it will after reopening.

**Test.** `test_mount_emptied_file.py`.
