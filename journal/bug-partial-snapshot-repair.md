# A successor exposed an inferred snapshot directory, and lost a snapshot's file

**Found by** a tester, a model: `test_successor_inferred_directory.py` and `test_successor_snapshot_of_moved_file.py`.

**How it showed.** After `publish --subtree`, a write through the mount and `recover --restart`, another user read a file in a snapshot directory that the first plan had made root-only. In the second history a
file that only the journal had was missing from a snapshot.

**Cause.** An inode's snapshot repair spans dirfrags. The subtree had the remote snapshot dentry, but not the primary dentry with the root-only old_inode, and the successor took the former for an MDS's.
In the second history the successor inherited a move to lost+found, with its new `first`, but not the snapshot copy of the former name.

**Fix.** The successor groups the old plan's dentries by inode. If one of an inode's is written, or its move is inherited, the unwritten primary and snapshot dentries become evidence.
It reads the plan itself, so it also applies to jobs of 0.4.0. A subtree's publication also writes the primary dentries of its remote snapshot dentries, which needs no readable plan later.

The differential load (seed 5003) then showed wrong inferred entries for a file whose move to lost+found was inherited although nothing was written. Such a move is now ignored while the dirfrags of its journaled
names are unchanged and no MDS has run.

**Rejected.** Relying on the subtree's closure alone. A deleted directory's old_inode is in a stray directory, which would connect nearly all directories. Logging every snapshot copy as a move:
an unbegun copy would be inherited without its old_inode.

**Cost.** If the old plan has snapshots, one shuffle of its dentries, and one read of the keys of each inode that gets a snapshot dentry.

**Limit.** Nothing is inherited or rolled back once an MDS has run, which takes an overridden interlock. [A damaged plan](bug-snapshot-repair-of-damaged-plan.md) had the same effect.

**Test.** `test_snapshot_repair_of_replaced_job.py`.
