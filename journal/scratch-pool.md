# A pool for scratch data

**Problem.** The state pool has the CRUSH rule of the metadata pool. In production that is 16 of 640 servers, so every shuffle of
the planner passed through those 16. This follows from the layout; it was not measured.

| Option | Why not |
|---|---|
| The whole state pool on the data pool's hosts | The lease, the log and the mount's writes would wait for hard drives that the scan saturates |
| Runs in a RADOS namespace of a data pool | They would change the PG versions that show outside writes, and no bug may write to a filesystem's pool |
| Local disks of the agents | Agents open no port, and a lost host would lose its runs |
| A second pool, for runs that can be recomputed | Chosen |

**Which runs.** A list names the datasets that grow with the namespace and that nothing reads after the plan's seal. A list of
the durable datasets would move more, but a dataset that someone forgot to list would then fail only when a job replaces a half-published
one. The evidence and the manifests stay in the state pool, because a successor and the check for outside writes read them.

**Loss.** Each run records its pool. A missing run is recomputed like any other. Any lasting error of the pool, as when it is deleted,
full or forbidden to an agent's older key, revokes all its runs with one entry in `revoked_runs`, and the job goes on in the state pool.
A timeout does not: a dead OSD would then cost the whole plan. So the job waits for an inactive PG of this pool, unless the pool is deleted.

**When it is created.** If the job's state is estimated at 256 MiB or more, and a replicated data pool with that much free space has
primaries on at least 4 times as many hosts as the state pool. Both limits are estimates. The factor allows for slower OSDs. A smaller
job pays one monitor command for the pool's name in each request before the seal, and one each for the placement and for `cleanup`.

**Not measured:** the gain. It needs a cluster with production's layout.

**A regression.** The pool was first looked up with the catalog, which a driver also loads to recover from a failure. A coordinator that was cut off from the monitors
then timed out in that recovery again and again, and never resigned. `test_partial_partition.py` failed on it. The lookup now follows the resignation.
