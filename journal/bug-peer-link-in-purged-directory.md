# A purged directory returns for a hard link that a peer renamed into it (open)

**Found by** a tester, a model, who compared two builds on random renames between ranks. A hard link was renamed into a directory
and out again, and the directory was purged. After the loss of the leader's journal and of the link's dirfrag, the directory
was in lost+found. A build before the fix of `bug-unknown-rename-destination.md` leaves it out.

**Likely cause.** `resolve_inodes` lets a link with a `rename_stamp` require its parent. `nlink` shows that some link is missing, but not
that it is at the destination of the peer's rename.

**Not fixed, and not yet tried.**

**Tests.** `test_peer_link_in_purged_directory.py`, which is expected to fail.
