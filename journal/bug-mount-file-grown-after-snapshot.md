# An old view serves a deleted file that grew after a snapshot as zeros

**Found by** a tester, a model. A hard-linked file grew to 9 MiB after a snapshot, and only the journal had its deletion. If it
was empty in the snapshot, all 9 MiB read as zeros, before and after the plan. Otherwise a read of its tail did.

**Cause.** The MDS empties such a file and keeps object 0. [The check](bug-mount-removed-later-object.md) needs a clone that
is longer than its head, among the objects of that read. Objects that were written only after the snapshot have none, and
the purge queue's item has expired. After the plan the repaired tree has the inode as a deleted stray, which the check does
not use.

**Fix.** For the first hole of an old view, the mount reads the journals as well as the purge queues, and keeps the inodes that
have no links there. It also asks object 0 for a clone.

**Cost.** That read waits for one pass over the journals. With its journal lost and its purge item expired, a file that was empty
in the snapshot leaves the same objects as a sparse file.

**Test.** `test_mount_emptied_file.py`.
