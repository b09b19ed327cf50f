# One record with two damaged version bytes stopped every plan (L20)

**Found by** the authors' fuzzing, in 3 of 3.5 million random bursts. A tester, a model, showed that any client can plant such a backtrace.

**Cause.** The bytes are exactly those that a newer release would write, and the codec judged them alone.

**Fix.** The cluster has the missing evidence. Monitors are upgraded first and cannot be downgraded, so if no monitor and no MDS daemon is
newer than the codec's newest release, the record is damage. The codec asks only when it meets such a record, and the answer is kept for 10 s.
The object class has no monitor connection, and passes the object to the agent as before.

**Rejected.** A setting of the job: the decoders are free functions that the scan, the planner, the mount and `verify` call, and all must
agree. `require_osd_release`: it rises only after the MDS daemons are upgraded.

**Limit.** On [an unknown release](newer-releases.md#which-releases-are-known), damage and a new encoding leave the same evidence, and the plan still stops.

**Cost.** A newer MDS that ran against older monitors, and is gone, is not seen. Its incompatible records would count as corrupt.

**Tests.** `test_incompatible_encoding_is_damage_in_a_cluster_of_a_known_release`. `test_incompatible_encoding_stops_the_plan` now runs a
daemon that reports release 22.
