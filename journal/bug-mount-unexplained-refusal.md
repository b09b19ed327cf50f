# The mount refused every write without a reason (K7)

**Found.** By a model, on a site with a snapshot at the root. `status` also listed stray directories as the damaged
subtrees.

**Cause.** The fence threw a bare EROFS, and `status` listed every planned directory.

**Fix.** The mount logs each reason once, its state names snapshots, and `user.nsrebuild.state` of any inode gives the
reason. `status` lists only paths below the root.

**Cost.** None.

**Later.** A tester, a model, was told that no plan is committed after every repair had been written. That state now has its own
reason: `RepairedTreeTest.ARefusalAfterTheRepairDoesNotAskForAPlan`.

**Tests.** `RepairedTreeTest`.
