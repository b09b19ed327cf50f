# The comparison aborted a replica with a damaged table

**Found** by a tester, a model: `test_damaged_replica_table.py`. With one flipped bit in the RocksDB block of a changed dirfrag's onode, `plan` aborted that replica's OSD.

**Cause.** An OSD aborts at a wrong checksum in a read by key, and the comparison read every replica through librados. A stock client reads only the primary.

**Fix.** The replica's host [reads its devices](replica-digests.md). After a wrong checksum no librados read goes to any replica of that PG. The other copies are still compared by their digests, and the PG
gets `replica-unreadable`. A refusal was rejected: `primary-affinity 0`, the step for a damaged primary that its PGs need, would lead to it.

**An absent object.** A device gives no digest of an object that it lacks, so in such a PG one digest counted as no difference. A tester, a model, found that by reading. After a split the statistics do not show the loss either,
and the primary's absent dirfrag was rebuilt over the good copy. An object now needs a digest from every undamaged copy. That costs no read.

**Open.** Without device access, the damage cannot be seen before the read, and the OSD still aborts. So it may in the comparison of a data object that the plan creates. Every operation on an object begins with that read by key.
Only a listing survives a damaged block, and librados sends listings to the primary. The choice is thus between this abort, which loses no data, and never comparing, which lets a repair overwrite the only good copies.

**Test.** `test_damaged_replica_table.py`.
