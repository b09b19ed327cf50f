# The scan trusted a replica whose objects it could not count

**Found by** a model that tested the [scan of replicas](replica-scan.md), with the script that became `test_uncounted_replica.py`. No release has the bug.

**Symptom.** The data pool's PGs had split, a replica lacked one object, and the primary's host had no agent. A 5 MiB file in a lost directory came back with 4 MiB, or not at all, with exit code 0.

**Cause.** A task lists a replica first, so that the reader compares its count with the PG's statistics. The reader omits that comparison without an error if the statistics are estimates, as from a split until the next scrub,
if `last_update` changes meanwhile, or if the range is not the whole PG. The task took the absence of an error as a proof.

**Fix.** That listing sets `requires_count_check`, and the reader then fails with `unproven_copy` in all three cases. The primary is read through RADOS.

**Cost.** None without a fault. A dead agent's PGs that have split since their last scrub are read at the speed of librados.
