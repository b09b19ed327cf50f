# A path-restricted client cannot read a snapshot's deleted hard link after a stray directory was lost (open)

**Found by** a tester, a model, with path-restricted clients under a random load.

**Steps.** Link a file, take a snapshot, remove both names, flush the journal, remove the stray dirfrags, and `recover`. A client
that is restricted to the snapshot's directory gets EACCES for the file in the snapshot.

**Cause.** The snapshot has remote dentries, so the MDS checks the path of the head inode, which the plan puts in `lost+found`.

**Failed attempt.** A prototype kept the inode as a stray, with the path of a snapshot dentry as its `stray_prior_path`. On Ceph 16, the client
then read both names, and still read the link after a failover. It was removed, because both values that it guessed were lost with the dirfrag:

- `nlink` 0. The MDS truncated the head object from 7 bytes to 0. If the file had a further link in a lost dirfrag, that was its only current data.
- The path. If the file is also linked in `/private` after the snapshot, and that name is removed last, the snapshot dentries and the backtrace name
  the same places. An intact filesystem then refuses the client of `/project`, and the prototype admitted it.

**Test.** `test_snapshot_link_after_stray_loss.py`, whose case `lost` is expected to fail.
