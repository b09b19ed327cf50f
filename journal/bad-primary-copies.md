# A primary OSD has the bad copy

Every read of the scan reaches only the primary's copy. A tester, a model, removed two dentries from it, and got a tree without an
owner and a hard link that both replicas had. The repair then overwrites the good copies. Two mechanisms refuse that: what scrubs
have found, and a comparison of the copies.

## What scrubs have found

| Source of scrub errors | Misses |
|---|---|
| `ceph health detail` | Everything without ceph-mgr, and PGs beyond `mon_health_max_detail` |
| The primary's results, as for `rados list-inconsistent-obj` | Everything after the primary has restarted |
| A last scrub that is newer than `last_clean_scrub_stamp` | Everything without ceph-mgr, or after a shallow scrub, which compares no omap keys |
| `ceph pg query` | Not used: it needs more than `allow rw` |

The check uses the first three, at one query of each PG and one `pg ls` (2.4 kB per PG) in the preflight and before the first write.
The third came from a failure of the test suite on Ceph 18: while the primary is down, a replica takes over and reports no error
(4 of 4 runs). A job also stores the PGs that it has refused, and no successor starts until ceph-mgr reports that the last scrub
of each was deep and clean. A PG's repair changes no object version, so the job that has read the bad copy must be replaced.

That left every error that no job had stored, and every copy that no scrub had seen. After a deep scrub, a restart of the primary and a shallow
scrub, `pg query` differed between a PG with a bad copy and one without only in times, epochs, versions and write statistics. A power
loss restarts every primary, so this is the ordinary case.

## Comparing the copies

| Option | Outcome |
|---|---|
| Require a last scrub that is deep | Rejected: it refuses most PGs of a healthy cluster |
| Deep-scrub each PG with damage | Rejected: 40,000 lost dirfrags are in every PG, so it reads the whole pool three times. The job's keys may not start a scrub |
| A dozen balanced reads of each object | Rejected: they miss a given replica once in 130, and prove nothing, because librados silently repeats at the primary a read that a replica refuses |
| Localized reads with a chosen `crush_location` | Rejected: it selects a host and not an OSD, and has the same silent repetition |
| The client's counters of resent operations | Rejected: they need an admin socket, which is a local file, and do not name the OSD |
| Balanced reads, and the messenger's log for the sender of each reply | Chosen |

A second librados client has `debug_ms 1` and a log file in memory. A result counts for an OSD only if the log has exactly one reply for that
object. Each page of 512 keys or 1 MiB is read until every OSD of the PG has answered. So the selection of the OSDs
decides the number of reads and never the result. If a later librados logs in another form, each copy is reported as
unread; none is taken for equal.

**A replica refuses** an object that it lacks, any read while its lease has lapsed, and an object whose log entry is newer than the PG's
`min_last_complete_ondisk`. Only a write tells a replica that value, and peering resets it, so after a power loss it refuses every recently written
object for good. The failed removal that probes a PG's version does not suffice. The job therefore creates and removes that probe object.
It does so in all metadata PGs before it records their versions; otherwise each would count as changed, and the check for
[outside writes](outside-writers.md) would list the whole pool. A later refusal repeats it for that PG.

**Which objects.** Selecting by findings would miss a primary that has lost its newest write, such as a journal's last object, after which the evidence looks
complete. So the comparison has each metadata object that the plan changes, all logs and tables, the lost objects of each log, and the 8
absent ones on each side of those that exist. It also has each first data object that the plan creates, since a backtrace would make the replica's copy empty.

**Data was read sparingly,** and [is now not read at all](bug-replica-read-abort.md). An OSD that meets a read error in object data starts a repair that asserts that it is the primary, so a
replica aborts. With `injectdataerr` on the inode table's replica, 16.2.15 did, and the plan completed without that OSD. By reading, the same follows from a wrong stored digest, which only a read of a whole object checks. The comparison therefore never reads
a whole object at once, and reads the data only of headers, tables, base inodes and damaged logs.

**An unread copy** must not stop the job, and a fault must not change the audit log; the fault tests keep an OSD down for a whole job
and compare it. So `replica-unreadable` is written only for a state that the job has found: an OSD that was down at its start and still is 30 s later, or
one that refuses for 30 s. The PGs of an OSD that fails during the job are stored beside the plan, and the summary and `status` name them. There is one finding for each PG, because a dead host would otherwise
give one for each changed directory. Each later request before the first write compares the unread objects again.

## The cost

On 31 real hosts the comparison took 21.8 s of 62 s. Random OSDs take 5.5 reads to cover three copies, and the last copies took many small rounds. Each
process had 32 reads in flight at a latency of about 30 ms, and the hosts were 41% idle.

| Option | Outcome |
|---|---|
| Localized reads on each replica's host | Not built; [balanced ones](#digests-on-several-hosts) were, later. They cannot tell the OSDs of one host apart, and need an agent there. From memory of Ceph, librados then searches the CRUSH map's buckets for each OSD of each read, which grows with the cluster |
| Compare only the keys that a change touches, with the plan's prior values | Not built. It saves the primary's read, but copies that differ elsewhere in a changed dirfrag would no longer be refused |
| Run each task on the host of its PG's primary | Not built. It makes one read in three local, and needs the requests under other keys |
| **Select each copy in turn** | Chosen. librados takes the acting OSD `rand() % count` in the submitting thread, so `srand` before each read selects it. The log still proves the sender: if a later librados chooses otherwise, only the number of reads rises |
| **128 reads in flight** | Chosen; 32 for pages of data. Its gain was not measured by itself |

The selection alone, on real Ceph 16 with 3 OSDs, 300,000 objects and a load of 200, alternated three times: 5,701 objects took 17,181 reads and 2.8 to 3.1 s, against
31,639 to 31,842 reads and 7.1 to 7.7 s. With an OSD down, a page is now read 6 times before the monitors are asked, and not 24 times. The stage's counters `compared_objects` and `copy_reads`
show the ratio.

In one run, the replicas of new PGs refused all reads for 3.5 s, also of absent objects. The likely cause is the read lease, which a replica gets only with a renewal.

## Digests on several hosts

On 496 hosts the comparison took 92 s, and overloaded the slowest. So where the metadata pool is on several hosts, and has at least 32 requests per PG, a task on each copy's host first digests that copy.
An object whose digests are equal and come from as many OSDs as the pool's size needs nothing more. Every other object is compared as before, so a refusal, a moved PG or a wrong host costs only time.
That halved the median host's time, and ended the timeouts, but [did not shorten the tail](thousand-hosts.md#the-changes).

An OSD that is down when a job starts counts as an earlier failure only if a PG of the filesystem lacks a copy. One that was out and replaced made each job wait for 30 s, and a second
OSD's failure then changed the audit log. Skipping all OSDs that are out would miss a cluster that has no spare one.

## A write between the reads

The promise check once refused a plan on healthy copies: of `mds1_sessionmap`, one OSD had version 350 without omap keys, and two had version 403 with one.
OSDs had been killed, so the first guess was the outdated copy of a recovering replica. But an OSD refuses an object that it has yet to recover, and a
backfill target gets no reads. The logs had another cause: in the same second a mount took the write lease, and its first write stores the
[interlock](mds-interlock.md), one key in each session map. One read preceded that write. The next `plan` passed only because the job then had writes.

| Option | Outcome |
|---|---|
| Ignore a copy with a lower version | Rejected: a primary that has lost its newest write looks the same |
| Compare only in clean PGs | Rejected: it needs ceph-mgr, and a write races in a clean PG too |
| Exclude the mount during the comparison | Rejected: it covers one writer, and not a change of the PG's OSDs |
| Read the page again from every OSD | Chosen: equal copies cost no further read |

Different contents at one version count at once. Different versions count if two OSDs return them in two consecutive rounds, because both then held
them at one instant. An object that is written during 17 consecutive rounds is not compared; the check for outside writes covers it.

The false refusal then stopped every successor, because only ceph-mgr could end it, and that cluster has none. A refusal now stores up to 1,024 differing
objects, and a new job compares them again. It starts if every copy is read and equal. A scrub's error still needs a deep scrub, since its objects are unknown.

## The repair

`ceph pg repair` takes the primary's copy when no recorded digest contradicts it. On 16.2.15 no shard had an error, and it removed both dentries from
the good replicas. With the bad OSD's primary affinity at 0 it restored them, so that is the runbook's procedure. Taking the replica's bytes as evidence was
rejected: the tree would depend on which OSDs were up, and the writes would still go to copies that differ.

## Wrong guesses

- That librados cannot read a chosen replica, which is true, means that replicas cannot be compared.
- That the state `inconsistent` ends only with the repair. In two runs of six the new primary reported a clean PG before any repair had run, and restoring the
  affinity dropped the request. The procedure waits for a new deep scrub stamp, and then for ceph-mgr, which had the old stamps for some seconds.
- That empty scrub results on the primary show a repair. Any change of the primary empties them.

The inherited refusal was reverted once, because no seed of `SimulationTest.CatchesUnguardedPublication` then caught its injected defect. That test now
applies every write again after the MDS has started.

## Limits

A copy that the scan has read and that is replaced before the comparison, as by a backfill, is only [counted](bug-damaged-primary-table.md).

**Tests.** `test_replica_copies.py` damages the primary's copies of eleven objects, each in another way, and runs the runbook's repair.
`test_unsafe_pools.py` and `test_forgotten_scrub_error.py` have the scrub errors. The unit tests are `object_comparison_test.cc`,
`replica_comparison_test.cc` and `inconsistent_pg_test.cc`.

## What is compared

All copies of the metadata pool are now [digested](replica-digests.md), which replaces the digests above, and leaves the following to the PGs without equal devices.
The scan reads only the primary OSD's copy of each object. Before a plan is sealed, the workers read these objects from every OSD of their PGs:

- each dirfrag and base inode that the plan changes, and each first object of a file that it creates in a replicated pool;
- the tables, and the objects of the journals and purge queues, including lost ones.

They compare versions, sizes, xattrs and omaps. That takes one read per copy,
and none in a pool without replicas. A replica serves such reads only after a write to its PG, so the job creates and removes an object in the RADOS namespace `nsrebuild`.

| Another copy | Result |
|---|---|
| Differs | Exit code 3, with the PGs and what each OSD has. No plan is sealed |
| Is on an OSD that is down when the job starts and 30 s later, or that is still recovering it after 30 s | The finding `replica-unreadable` for its PG |
| Is on an OSD that fails during the job | No finding, because the audit log does not depend on such faults |

The summary and `status` name the PGs of all unread copies, which the repair replaces. Each later `publish` or `recover` before the first write compares the unread copies again.
