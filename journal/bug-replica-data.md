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

**Still open** without device access, and for a copy that is compressed or has another checksum type. The expected failure remains for the scan path `agent`.

**Tests.** That test with `device`, and `test_data_with_holes_and_overwrites_is_read_from_the_devices`, which checks the CRCs of two layouts against the bytes that librados returns.
