# The data of logs and tables was not compared

**Found** by the model that [removed the reads of replicas' data](bug-replica-read-abort.md), as that fix's cost: `test_bad_data_without_a_digest_is_refused`. A primary's copy of a journal object, header or table with wrong data,
valid BlueStore checksums and no stored digest was believed. 0.4.0 refused it.

**Cause.** librados cannot read a replica's data without the risk of aborting its OSD, and the device reader knew no extent maps.

**Fix.** The reader decodes the extent map of each log object, table and base inode that has no stored digest, reads its blocks, and checks their checksums. The [digest tasks](replica-digests.md) record a CRC of the
data. Copies with one version and different CRCs refuse the job. The primary checks a stored digest by itself.

| Option | Outcome |
|---|---|
| Compare BlueStore's block checksums, without reading data | Rejected: they depend on each copy's layout, and a difference could not be confirmed |
| Treat a wrong block checksum as damage | Rejected: a deferred write and a reused block look the same. Such a copy is not compared |
| Add the data to the PG's sum | Rejected: a copy that is briefly unreadable would send its PG to librados |

**Cost.** Each copy of those objects is read once from its device, beside the scan. The WAL's index keeps their extent maps.

**A dead agent** on the primary's host left only the replicas' CRCs, although the journals are read from the primary. A tester, a model, found that by reading. The coordinator now reads each such object from the primary through librados,
which a stock client does too. That costs nothing while the primary's devices give a CRC.

**Still open** if no replica's devices give a CRC: without device access, or with compression. librados has four operations that return or compare data: `read`, `sparse_read`, `cmpext` and `checksum`. In `PrimaryLogPG.cc` each
answers a read error with `rep_repair_primary_object`, at which a replica aborts, and nothing tells beforehand which block is bad. So any comparison stops the OSDs with bad sectors, which are far more common than wrong data with valid checksums.
The expected failure remains for the scan path `agent`.

**Tests.** That test with `device` and `replica_device`, and `test_data_with_holes_and_overwrites_is_read_from_the_devices`, which checks the CRCs of two layouts against the bytes that librados returns.
