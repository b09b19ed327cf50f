# `--max-ops` did not limit the object class on small PGs (E6)

**Found by** a model that measured the limits: 25,000 objects in 0.2 s under `--max-ops 600`.

**Cause.** Each call paid for the previous batch of its task, so a task's last batch was free. A small PG has only one.

**Fix.** A call pays for its own batch before it returns.

**Test.** `EveryDecodedObjectCountsForTheRateLimit`. In one run on real Ceph, a plan of 12,000 objects in 8 PGs per pool stayed within
`--max-ops 600`; that check asserts a time, so it is not in the suite.
