# A second recovery rebuilt a purged directory in lost+found

**Found by** the feature workload, seed 83118 on Ceph 16, without damage. After `recover`, the MDS purged a removed directory, since every
snapshot that had shown it was removed. The next recovery rebuilt it, empty, in `lost+found/deleted`.

**Cause.** Its remote snapshot dentry was still stored. Its range included a snapshot of an ancestor below which its directory was moved
only later. A realm inherits such a snapshot, although no path in it leads to the directory, and the rule for rebuilding the target of a
remote snapshot dentry asked only the realm. The rule for files had the same fault.

**Fix.** The target is rebuilt only if a snapshot shows the dentry. If any journal or dirfrag is incomplete, the realm still decides,
since the repairs may restore a path.

**Cost.** A plan of a filesystem with snapshots reads the ancestors of its incomplete directories once more.

**Tests.** `PurgedTargetTest`. The seed's image failed before the fix, and passes with it.
