# The mount's write log grew on an OSD above `osd_failsafe_full_ratio` (L22)

**Found by** a reviewer, a model, by reading. A tester, a model, then made 1,500 directories through the mount on such an OSD.

**Cause.** Writes to the state pool have `FULL_TRY`, so that they fail on a full pool instead of waiting. The OSD fails only those that add
bytes or objects, and exempts the flag from its failsafe. So an existing omap could grow without a bound.

**Fix.** The write log is the omap that grows with use. Its writes now have `FULL_FORCE` instead, which a full pool accepts and the failsafe stops.

**Left.** The lease and the control keys keep `FULL_TRY`: otherwise a job could neither pause nor be cleaned up. They do not grow. A
publisher can finish the shards of the commit table and the move log that exist, and pauses at its first new object.

**Cost.** Above the failsafe the OSD drops the write without a reply, so the mount [probes the pool first](mount-writes.md).

**Tests.** `test_failsafe_ratio.py`. Its case of an OSD that fills during the scan passed before the change.
