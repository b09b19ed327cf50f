# A flipped bit in a stored version cancels an intact journal's `chmod` and rename, with no finding

**Found by** a tester, a model.

**Cause.** A stored inode with a higher version wins against the journal, and nothing checks that version against its
dirfrag's.

**Fix.** The scan flags a stored version above its fnode's. It is lowered below the journal's if the journaled copy has the same
btime and a higher `change_attr`. The flag alone does not decide: the MDS writes a large dirfrag in several operations, so an
intact dentry can be newer than its fnode.

**Cost.** One read for each such inode. A flip that leaves the version at or below the fnode's is not detected.

**Tests.** `DamagedFieldTest`, and `test_damaged_inode_fields.py`.
