# Digesting every metadata copy on its own host

## The problem

The [comparison of the copies](bad-primary-copies.md) read each changed object from every OSD through librados, after the planner. That took 28.6 s of 148 s on 64 real one-core hosts, and
52 s of 332 s on 496, where it was also most of the tail. It [missed](bug-unchanged-bad-copy.md) a bad copy that the plan does not change, and it [aborted](bug-damaged-replica-table.md) a replica with a damaged table.

| Method | CPU for each changed dirfrag and copy (a prototype on Ceph 16, 800,000 objects) |
|---|---|
| librados | 0.44 ms, of which the OSD has 0.31 |
| **The devices, all objects** | 0.030 ms |
| The devices, seeking to the changed objects | 0.028 ms, but it needs the plan, and reads as many bytes |

## The design

A branch runs beside the scan and the planner, with a task for each copy of each metadata PG.

1. `digest_replica_pgs` sums the digests of a copy's objects, from the devices. A PG needs nothing more if as many OSDs as the pool's size have the same sum.
2. `digest_replica_pgs.retry` has the copies that gave no sum, because a probe timed out or an agent was late.
3. `digest_replica_objects` writes each object's digest for the remaining PGs, from the devices or else through librados. Both give the same value, so a dead agent's copy is read once, while the planner runs.
4. After the plan, `compare_replicas` reads all copies only of the objects without equal digests, and of the absent objects that the plan creates in those PGs.

| Question | Choice | Rejected |
|---|---|---|
| Where the primary's digest is made | In the same stage, at a second read of its devices | In the scan: that saves one read, but needs the digest in three scan paths, and the scan reads neither tables nor all xattrs |
| When the branch starts | Once the scan has its threads, so that it fills the scan's tail | Before the scan, which it would delay. After it, when the readers may have ended, and an agent has had more time to die |
| What a healthy run stores | One sum for each batch, which the coordinator reads | Each object's digest: a shuffle of 19 million records at full size |
| What confirms a difference | librados, since a mount may write between two digests. Both copies have just passed their checksums | Equal PG versions: the job's state may be in the metadata pool |
| The data pools | Not digested | It would triple a scan of 3 replicas |

The two rounds of write probes that make replicas serve reads are omitted if any worker has device access. The comparison still sends them to a PG whose replica refuses a read.

## The stages after the plan

The first data objects that the plan creates were compared too, in case only the primary lacks one. A replica may refuse that read, and the write probe that follows makes the job compare the whole PG for outside writes.
A PG's statistics would count such an object. So if the scan has listed exactly the sum of all PGs' statistics, only the undersized data PGs are compared, and a healthy run has no task after the planner.
Seeking those objects on the replicas' devices was rejected: it needs a probe for each copy and another replay of each WAL, on the critical path.

A PG with one acting OSD is not read: its objects are recorded as unread at once. Before each series of writes, only the objects that are still unread are compared again, and a takeover resumes that stage.
In the promise check, nine such stages had each read all 270 objects that were unread in the plan.

## Measurements

On 64 real one-core hosts, one run each, the stages after the planner fell from 30.0 s to 0.2 s, and the scan rose from 9.3 s to 9.7 s. Both builds also differed in other work.

On Ceph 16 with 3 OSDs, 3 replicas and 150,000 objects, on one loaded machine, `plan` was run alternately, three times each. The plans and audit logs were equal. The new build also had other changes to the planner.

| Scan path | Build | Reads of copies through librados | CPU of the OSDs, s | CPU of `plan`, s |
|---|---|---|---|---|
| Devices | Before | 8,601 | 8.1 to 11.4 | 5.8 to 7.7 |
| | After | 0 | 7.6 to 8.5 | 3.9 to 7.0 |
| librados | Before | 8,601 to 8,747 | 20.2 to 22.3 | 8.1 to 9.1 |
| | After | 23,151, without further pages | 18.5 to 22.6 | 8.0 to 9.6 |

## The proof for a replica

The [marker in the PG log](device-scan.md#proving-that-a-copy-is-current) shows that any copy is current. A backfilled copy keeps a low `last_user_version` until the next write, so the scan's test for equality
rejected a backfilled replica, and all replicas of a backfilled primary. It now accepts a lower version, and a higher one if only probes follow the marker.

## What failed

The first version only started after the scan. On 64 real hosts the journals' tasks still had some threads then, and the digests took those: the median host ended its scan after 8.1 s instead of 5.6 s.
So a worker now gets no task of a stage that reads devices while it runs one of an earlier such stage.

A difference whose OSD had failed before librados could confirm it was first stored like any other. That refused every successor until the OSD was replaced, although a new scan of the other copies is the remedy. It now refuses only its own job.
