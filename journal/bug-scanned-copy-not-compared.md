# The scan had read another copy than the comparison

**Found** by reading, by the models that wrote and tested the [digests](replica-digests.md) and the [scan of replicas](replica-scan.md). The tests below first showed each history.

| History | Result before |
|---|---|
| The primary has wrong dentry values. It is scanned, and replaced before the digests | Exit code 0, with two files' names swapped |
| The primary's agent is dead, and the scanned replica has another valid backtrace, size or clone | Another plan than without the fault, against P4 |
| The primary lacks an object, and the replicas' agents die after the scan | Not noticed |
| The primary lacks an object that the scanned replica has without a backtrace | The scan repeated that task for good |

**Cause.** The checks compared the copies that could be read after the scan, with each other. Nothing recorded what the scan had read.

**Fix.** The extractor, which all scan paths share, sums a 32-bit hash of what it reads of each dirfrag and data object.

- The digests of the metadata pool give the same sum for each copy. The scan's total must equal theirs, and the copies' sums must be equal, or the job needs `--restart`. That also covers a copy that is repaired between its digests and their confirmation.
  A PG without a completely digested copy is read again from its primary.
- The ranges of data PGs that were scanned from a replica are read again from the primary, beside the planner: from its devices if its agent has returned, and else through librados. The replica's agent is not needed.
  A replica leaves objects with clones to the primary, because trimming changes them between two reads.

Both checks follow that for outside writes, which explains any difference that a write has caused. No mount writes before the seal.

| Rejected | Reason |
|---|---|
| The full digest of the scanned replica | It includes the objects that the replica leaves to the primary, so a replica's lost backtrace would refuse a job that has not used it |
| A digest of each object from the scan | A shuffle of 19 million records at full size |
| Read the metadata again only after a peering | It misses a bad primary that is down only during the digests |
| Never scan a replica | The same reads, but before the planner and not beside it |

**Regressions.** A tester, a model, found three kinds of damage for which the sums of equal copies differed, so that every job was refused. A backtrace with an incompatible header was summed before its object was deferred, and again afterwards.
The digests included the `parent` xattr of a later fragment, which the scan ignores, and an empty omap key, which librados skips. `test_checksums_of_equal_copies.py` has all three.

**Cost.** A fault-free job has no further stage or read, and hashes each dentry and first object once. `plan` ran alternately three times on real Ceph 16, with 3 OSDs, 3 replicas and 100,000 objects, on a loaded machine.
The later build has other changes too, among them the [smaller omap pages](bug-replica-digest-memory.md), which explain the second row by reading. About 100,000 reads of each row are common to all paths.

| Devices | Reads of the OSDs, before | After | CPU of `plan` before, s | After |
|---|---|---|---|---|
| All | 103,400 | 103,400 | 3.3 to 4.4 | 2.5 to 3.2 |
| None | 223,700 | 231,900 | 6.3 to 7.8 | 6.9 to 9.0 |
| Two of three, as with a dead agent | 108,600 | 136,600 | 4.3 to 5.9 | 5.9 to 7.8 |

With a dead agent, its OSDs again serve one read for each data object, as in 0.4.0, but beside the planner. The seal waits for that. It was 73 s for one OSD on 496 hosts, and was not measured again.
On hard drives it can take hours, so a dead agent should be restarted.

**Not covered.** If an OSD is down, RADOS itself serves another copy of a data object. The checksum omits the data of journals and the omaps of tables, so a wrong one is missed if its OSD fails between its read and its digests.

The second is the expected failure `replaced-journal-copy`. Refusing each job whose journal's primary has failed would break P3, and the journals are read in parts by three stages, so their sums cannot be compared with a CRC of whole objects.

**Tests.** `test_replaced_bad_primary.py` and `test_primary_behind_scanned_replica.py`.
