# A write of the mount hid another program's (I3)

**Found.** By a tester, a model. Another program rewrote a dentry that a killed mount was unlinking. The inode became both
linked and a stray, and the MDS purged its data.

**Cause.** The replay stopped at the changed dentry, after it had stored the orphan. The
[comparison](bug-outside-write-after-own-writes.md) finds outside writes by the object's mtime, which a program can keep,
and which the mount's next write replaces.

**Fix.** A conflict with a logged transaction, or a foreign mtime on a dirfrag or data object that the mount is about to write, is
recorded in the job's control record. The job is then stale, and the settlement stops before it moves an orphan.

**Other attempts.** Checking only the mtime passed the unit test, and failed the original case: its omap write through
Python's librados keeps the mtime.

**Cost.** No further operation. The first fix left out data objects, where a former client's append went unnoticed once
the mount had written to the same object.

**Tests.** `HalfWrittenDirectoryTest.AMountsWriteHidesNoOutsideWriteToTheSameDirfrag`, `AMountsWriteHidesNoOutsideWriteToTheSameDataObject` and
`AnOutsideChangeOfADentryThatAKilledMountWasUnlinkingMakesTheJobStale`.
