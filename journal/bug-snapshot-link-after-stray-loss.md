# A path-restricted client cannot read a snapshot's deleted hard link after a stray directory was lost (open)

**Found by** a tester, a model, with path-restricted clients under a random load.

**Steps.** Link a file, take a snapshot, remove both names, flush the journal, remove the stray dirfrags, and `recover`. A client
that is restricted to the snapshot's directory gets EACCES for the file in the snapshot.

**Cause,** by reading. The snapshot has remote dentries, so the MDS checks the path of the head inode, which the plan puts in `lost+found`.

**Not fixed, and not yet tried.** The inode would have to stay a stray, with a `stray_prior_path` from one of its snapshot dentries.

**Test.** `test_snapshot_link_after_stray_loss.py`, whose case `lost` is expected to fail.
