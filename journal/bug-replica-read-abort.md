# The comparison of replicas aborted OSDs, and librados

**Found** by two testers, both models: `test_device_replica_read_error.py` and `test_record_replica_read_error.py`. One flipped bit in each replica of
a damaged journal's object aborted both OSDs, and again after each restart. The pools then fell below `min_size`. After `ceph osd primary-temp`, `recover`
itself died of SIGABRT.

**Cause.** An OSD that meets a read error in object data starts a repair that asserts that it is the primary. The comparison read the data of
damaged logs from replicas, which is where bad sectors are. And a balanced read asserts that the primary is the first acting OSD.

| Option | Outcome |
|---|---|
| Never repeat a data read after which its OSD went down | Rejected: the first read still stops an OSD |
| Another operation, such as `checksum`, `cmpext` or a sparse read | Rejected: in `PrimaryLogPG.cc`, each ends in the same repair |
| Compare the `data_digest` of `object_info_t` | Rejected: it is replicated with the write, so copies of one version have the same digest whatever their bytes |
| Require a deep scrub of each damaged log's PGs | Rejected: every incident has such a log, and the job's keys may not start a scrub |
| **Read no data from a replica** | Chosen |

**Fix.** The comparison covers versions, sizes, xattrs and omaps. The primary checks its own data against BlueStore's checksums and the stored digest, and
replaces a bad copy from a replica. Before any comparison the coordinator reads the OSD map, and refuses a `primary_temp` in the pool with the command that removes it.

**Cost.** A primary's copy with wrong data, valid BlueStore checksums and no stored digest is now believed; 0.4.0 refused it for headers, tables and damaged logs. A flipped
bit or a lost write does not make such a copy, but `ceph-objectstore-tool set-bytes` does. [Device access closes that](bug-replica-data.md).
A `primary_temp` that is set while a comparison runs still aborts that process.

**Tests.** `test_replica_read_errors.py`. `test_bad_data_without_a_digest_is_refused` is the expected failure for the cost.
