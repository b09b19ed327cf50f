# A flipped bit in a stored version cancels an intact journal's `chmod` and rename, with no finding

**Found by** a tester, a model.

**Cause.** A stored inode with a higher version wins against the journal, and nothing checks that version against its
dirfrag's.

**Fix.** The scan flags a stored version above its fnode's. It is lowered below the journal's if the journaled copy has the same
btime and a higher `change_attr`. The flag alone does not decide: the MDS writes a large dirfrag in several operations, so an
intact dentry can be newer than its fnode.

**Cost.** One read for each such inode. A flip that leaves the version at or below the fnode's is not detected.

**Gap.** A second tester, a model, moved the file to another rank, which then trimmed its journal. The only journaled copy was the
source's, with an equal `change_attr`, so the move, a `chmod` or the removal was reverted. The flagged dentry is now compared with
the other stored dentries too. Against a copy with an equal count and ctime it takes that copy's version, so that the journal's null dentry
applies. That excludes strays, which the MDS moves without counting.

**Tests.** `DamagedFieldTest`, `test_damaged_inode_fields.py` and `test_damaged_version_of_moved_file.py`.
