# The old journals overruled a replaced job's published names

**Found by** a tester, a model: `test_record_link_after_restart.py` and `test_record_peer_rename_after_restart.py`.

**How it showed.** After `publish --subtree /`, a write through the mount and `recover --restart`, the link of a purged file returned as zeros, and displaced a file that the mount had written at that name.
A published file was replaced by an empty one, and a published hard link was removed.

**Cause.** The journals are reset last, so they still have the dentries that lost. The first job had decided by evidence that its repair does not store: the absence of the purged file's object, and the
stamp of a peer's rename.

**Fix.** In a directory that an earlier job has switched or committed, or that its mount has changed, a stored dentry keeps its name. And an inode that the job has begun to link in `lost+found/deleted` has no
hard links. Both hold only while no MDS has run.

**Rejected.** Raising the fnode's version and mtime in every repair. That changes directories' times, and does nothing for stored jobs or for a directory that the plan leaves alone.

**Cost.** One more pass over the old planned directories. The successor cannot correct a wrong choice between two inodes for a published name. The loser is in lost+found.

**Test.** `test_old_journal_after_replacement.py`, with an unpublished directory, where the journal still wins.
