# The primary has the bad copy of an inconsistent PG (H4)

**Found by** a tester, a model. The scan reads primaries only. One that lacked two dentries gave a tree without an owner and a hard link, although two
replicas had both.

| Source of scrub errors | Misses |
|---|---|
| `ceph health detail` | Everything without ceph-mgr, and PGs beyond `mon_health_max_detail` |
| The primary's results, as for `rados list-inconsistent-obj` | Everything after the primary has restarted |
| `ceph pg query` | Not used: it needs more than `allow rw` |

The check uses the first two, and each has a test in which only it knows. Reading the replicas instead was rejected: librados
cannot choose one, and the repair's writes would then go to copies that differ.

`ceph pg repair` takes the primary's copy when no recorded digest contradicts it. On 16.2.15 no shard had an error,
and it removed both dentries from the good replicas. With the bad OSD's primary affinity at 0,
the same command restored both dentries, so that is the runbook's procedure.

Wrong guess: that the state `inconsistent` ends only with the repair. In two runs of six the new primary reported a clean PG
before any repair had run, and restoring the affinity dropped the request. The procedure now waits for a new deep scrub stamp. For
the same reason, Ceph can forget a scrub error when a PG's primary changes, and the check then cannot see it.

A PG's repair changes no object version, so the comparison for outside writes does not notice it. A job that has met an inconsistent PG
therefore stores the refusal, and must be replaced.

**Cost.** One query of each PG in the preflight and before the first write. The job waits for the operator's repair of the PG.

**Tests.** `test_unsafe_pools.py`, which runs the runbook's procedure.
