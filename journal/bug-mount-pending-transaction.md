# A transaction of the mount that had timed out took effect after later operations

**Found by** a tester, a model, who stopped the OSDs during an operation. After a truncation had failed with EIO, an append followed
33 zeros. After a failed unlink, the file was rewritten and closed, and then vanished.

**Cause.** The interrupted transaction stayed in memory until the next write completed it. By then the kernel had resolved the name
and chosen the offset from the state before it. And since every write completed it first, one inactive PG blocked all writes.

**Fix.**

- Reading a dentry or a listing first completes the transactions that change it. A transaction completes only those that share one of its locks.
- The error is returned 2 s later, when the names and sizes that the kernel has cached have expired. Invalidating a name takes the
  lock of its directory, which the failing call holds.
- After a failed change of its size, an append to an open file goes to the stored size.
- The objects of a transaction are read before it is logged, so a PG that is already inactive leaves nothing pending.

**Rejected.** Completing it for every read of its directory: one creation in an inactive data PG would make a subtree unreadable.
The first fix left listings out too. In a load with stopped OSDs, a file whose creation had failed was not listed, and appeared later.

**Cost.** One more read for each object that is created or gets a new backtrace. A pending name gives EIO until its PGs answer, and so
do the listing of its directory and the writes to the directories that share a lock with it, which is one of 61 for each of up to five.

**Tests.** `test_mount_append_after_timeout.py`, `test_mount_rewrite_after_timeout.py` and `PendingTransactionTest`.
