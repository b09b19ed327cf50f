# A committed rename was rolled back after a stock reset of its leader's journal

**Found by** a tester, a model. The peer had only prepared the rename, and `recover_dentries` had stored the leader's part. The file
returned to its source, and the name that it had replaced was gone.

**Cause.** A leader's journal without lost bytes counted as complete, also if it started with a reset, so the missing commit
counted as proof of a rollback.

**Fix.** A reset journal is complete only from its first stamped event on. A request that was prepared earlier is accepted, as after
a loss. A later one is still rolled back, as in replay.

**Cost.** None.

**Tests.** `PeerUpdateTest.*AResetOfTheLeader*`, and `test_committed_rename_after_reset.py`.
