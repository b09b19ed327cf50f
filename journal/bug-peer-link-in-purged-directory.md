# A purged directory returns for a hard link that a peer renamed into it

**Found by** a tester, a model, who compared two builds on random renames between ranks. A hard link was renamed into a directory
and out again, and the directory was purged. After the loss of the leader's journal and of the link's dirfrag, the directory
was in lost+found. A build before the fix of `bug-unknown-rename-destination.md` leaves it out.

**Cause.** `resolve_inodes` lets a link with a `rename_stamp` require its parent. `nlink` shows that some link is missing, but not
that it is at the destination of the peer's rename.

**Fix.** Each rename of a link sets the inode's ctime. The link requires its parent only if that ctime is not later than the peer's rename.

**Cost.** One read for each such link. If the file has only been written since, and nothing else records the destination, the link is
removed with `link-removed` instead of going to lost+found. The file keeps its other names.

**Tests.** `test_peer_link_in_purged_directory.py`, and `test_hard_link_in_an_unknown_destination_is_kept` for the opposite case.
While the test was expected to fail, that hid a failure of its set-up on Ceph 18, where the MDS did not purge the directory in 47 of 48
runs. It now drops rank 0's cache there, and passed 16 of 16.
