# A file kept the ctime of a hard link that was rolled back

**Found by** the feature workload, seed 83145 on Ceph 16, without damage. A peer had prepared a `link`, and the crash preceded the leader's
event. Two replays restored the file's ctime. `recover` restored only its `nlink`.

**Cause.** The rollback record has the previous ctime, and the decoder stopped one field before it.

**Fix.** The rollback of a link or an unlink restores that ctime.

**Not covered.** A hard link that a rolled-back rename would have replaced still leaves its file with the prepared ctime. That is no
difference from replay: the MDS never sets the ctimes in a rename's rollback record. `test_ctime_of_rolled_back_rename.py` shows the same
result for both.

**Cost.** None.

**Tests.** `PeerLinkTest`. The seed's image failed before the fix, and passes with it.
