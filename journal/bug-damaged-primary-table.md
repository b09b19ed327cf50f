# A flipped bit in the primary's RocksDB dropped files

**Found** by a tester, a model: `test_device_damaged_table.py`. With both replicas intact, 760 of 1,500 files had no path, or 806 got a second primary
dentry in lost+found, whose removal purged their data. The exit code was 0, and the job had logged the wrong checksum.

**Cause.** An OSD ends a listing or an omap read at a damaged block without an error, and aborts in a read by key. The scan answered the device reader's
checksum error by reading the same copy through librados. The planner's reads then aborted that OSD, and the comparison found the two other copies equal.

**Fix.** Three checks, each with exit code 3 and the OSD or PG.

| Check | Covers |
|---|---|
| A wrong checksum in a table ends the scan | The device path. No read then reaches the OSD |
| Each PG's listed objects are compared with its statistics | Every path, and an object that only the primary lacks |
| Each dirfrag with fewer entries than its fnode counts is counted on all replicas | Every path, also if the scanned OSD has since failed |

The statistics come from the primary if the key may query it, and otherwise from ceph-mgr, for which a deficit must last 20 s. A PG counts only if its version is
that of the scan's start, so nothing is listed twice. A device reader counts at one version, so its deficit always refuses. Reading a replica's device instead was rejected: the planner's reads would still reach the bad primary.

Wrong guess: that the objects can be counted after the comparison of the replicas. Its probes raise the PGs' versions, so the check skipped those PGs.

The first check needed another fix (`test_device_partitioned_index.py`): RocksDB reads all partitions of an index at once, and the reader took those bytes for one
block with a wrong checksum. If they start with a valid block, the reason is now `unknown_format`.

**Cost.** One query of the statistics for each job with replicas, and one record for each batch of the scan. A PG whose statistics count too many objects needs `ceph pg repair`, and so all of its OSDs: a data PG is refused until an OSD that is down is back or replaced, since that one may have the object.

**Limits.** Without device access, no count covers a PG that another application writes during the scan, a PG that has split since its last scrub, a metadata PG
that lacks an OSD since before the job, a filesystem without replicas, a key with neither ceph-mgr nor `allow *`, or the loss of only snapshot dentries.
`verify` has only the first check, and `backup` none.

**Tests.** `test_damaged_tables.py`, and `test_random_bit_flips.py`, which flips a bit of a random backtrace, dentry or base inode on one OSD. With `--bit-flip-seeds 0:100` on Ceph 16,
half on each scan path, all 100 gave the fault-free tree: 67 at once, and 33 after a refusal and its step. In 11 the damaged primary aborted, all through librados, whose reads are a stock client's.
No replica aborted, but one does if the comparison reads an onode from its damaged block, which [device access now prevents](bug-damaged-replica-table.md).
