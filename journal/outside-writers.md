# Writers other than the job

## Another program writes while a job is idle

After `recover --keep-offline`, new damage and a second `recover`, the command resumed the old job, reopened the
filesystem and exited with 0. Only the time between `plan` and `publish` was checked, through `pg query`, which needs
`osd 'allow *'`; with a narrower key the check was silently skipped. An interrupted scan had no check at all.

| Option | Outcome |
|---|---|
| Never resume a repaired job | Rejected: `--keep-offline` would cost a second scan. |
| `pg query` at more points | Rejected: the result would still depend on the key. |
| The version in the reply to a listing | librados does not pass it on. |
| The version in the reply to removing an absent object | Chosen. It is the PG's `last_user_version`, and needs only `allow rw`. |

On 16.2.15, four such probes returned 0, 0, 0, 0; then 5, 3, 8, 5 after 50 writes; then 10, 6, 16, 10 after 50
removals; and repeating them changed nothing. A PG that splits passes its version on, so a split is no longer a reason
to skip a pool.

## Another program writes during the scan

At first only a resumed job compared the versions, and a probe that timed out counted as equal. A dirfrag that changed
during an uninterrupted scan was therefore published with exit code 0, while one RBD write to a shared pool made a paused
job stale. A PG's version now only selects the PGs to examine. An object that was written or created has a version above
its PG's recorded one. A removal leaves nothing, so it needs the names:

| Option | Outcome |
|---|---|
| A count or digest per page of the listing | Rejected: it shows a removal but cannot name the object. An XOR names only a single one. |
| An invertible Bloom filter per page | Rejected: it fails for a lost PG, and now and then for two objects. |
| Names from the evidence | Rejected: it is keyed by inode, and lacks tables, journals and empty dirfrags. |
| A manifest of the names, one record per page | Chosen. It is never sorted or shuffled, and is read only for a changed PG. |

Measured on the synthetic store (`nsrebuild-lab synthetic --objects 3000000 --threads 4`), the scan's output grew from 117.0
to 128.9 MB, or 3.8 bytes per object. That includes this release's other changes to the evidence. The host was too loaded
to measure the time.

- The repair creates and removes objects, and so does a mount, so `--keep-offline` lists the pools again at its end.
- A removal under a snapshot leaves a whiteout, which is still listed and reads as absent. The reply to `list_snaps` has
  its version.
- The scan now waits until every PG has answered the probe. Without its first version, a PG could never be proved unchanged.
- A stage that has not ended has no readable output, so a command cannot check a job in mid-scan before resuming it. The
  check before sealing finds the change, and the command then replaces the job.
- Wrong guess: a job in phase `repaired` always has versions of that phase. A plain `recover` that is killed there has
  none, and was replaced in 4 of 1,000 simulated seeds.

Left open: in mid-publication the job's own writes raise the versions too.

## Backfills, merges and snapshot trimming

The first comparison inferred writes from counters: an object was written if its version exceeded its PG's recorded one. Testers, who are models,
broke that rule seven times, mostly by reading the previous fix.

| History | Why the counters failed | Rule that was added |
|---|---|---|
| A backfill or a merge, then an OSD failure: a needless stale job | The PG's version falls to 0, or to that of the merge target | Compare the epoch of the last write first, and every PG with the version 0 |
| Trimming: a needless stale job | It sets that epoch | An object whose version is below its log version was trimmed, and not written |
| A write, then trimming: missed | That rule | First the PG's version again, which made plain trimming stale; then the epoch in `prior_version` |
| A write, then two trimmings: missed | The second replaces `prior_version` | None |
| Trimming in a PG that has merged: a needless stale job | Its log version can be below its objects' | No write in a PG with its recorded version |
| A backfill, then a write that returns the PG to its version, 547: missed | That rule | The rule was deleted |
| The same, with the PG back on its primary: missed | Neither its version nor its primary has changed | None |

The wrong guess behind all of them was that a PG's version only rises. A later data object with the version 500 and a log version of 25 may have had 500 and
been trimmed, or 499 and been written, and nothing but its own earlier version tells which. Two changes replaced these rules:

- **Every PG that has peered is compared.** No PG becomes active in a new interval unless its primary's `up_thru` rises, so that replaces `up_from`, and the cases for merges, the
  version 0 and recovering PGs. `up_thru` belongs to an OSD, so one peering selects all PGs of that primary. That cost under steady backfill is unmeasured.
- **A recorded version decides alone.** The scan has it for each dirfrag and first object. The planner already stats each file's last object, and records that version if the filesystem may have
  clones, at one more shuffled record per file of several objects. A write before the object's only read no longer makes the job stale, since the plan includes it. An object with a recorded version was
  no whiteout, so its removal is noticed too.

Rejected: `nosnaptrim`, which is cluster-wide, needs another capability and would outlive a crashed job; and the OSD's `local_mtime`, which would compare two clocks.

Wrong guess: that with snapshots, the absence of a later data object can be ignored altogether. Its whiteout has the version of the removal, and counts if that lies between the PG's two
recorded versions. What remains unnoticed is the removal of an object that was only listed and leaves no whiteout, in a filesystem with clones.

Tests: `test_backfill.py`, `test_trimming_after_*.py`, `test_write_after_*.py`, `test_write_before_*.py` and `PoolStateTest`.

## Unfound objects

A listing includes unfound objects, the scan only lists later data objects, and `mark_unfound_lost delete` changes neither a PG's version nor the OSD map. So a file that
lost one during a job had no finding.

| When the object becomes unfound | What notices it |
|---|---|
| Before the scan | The job waits while `ceph health detail` names a PG with unfound objects. That list ends at `mon_health_max_detail` PGs of all pools, so ceph-mgr's `pg ls` replaces a list that is cut |
| Before the scan, without ceph-mgr | The monitors know no PG states. If a data pool has redundancy or an OSD is down, the job first stats every data object, which waits for an unfound one |
| Later | Its PG has peered, and is compared. An earlier rule compared the PGs that ceph-mgr called recovering, and so missed it without one |

| Option without ceph-mgr | Outcome |
|---|---|
| `list_unfound` on each primary | Rejected: by reading, it needs the OSD capability `allow *` |
| Listing the names again before the plan is sealed | Rejected: the object is still listed until the operator deletes it, which may be later |
| Comparing every PG once after the scan | Tried, and the test still failed. The sample for clones times out on the unfound object, so the job assumes clones, and takes the object for a trimmed whiteout |
| A stat of every data object before the scan | Chosen. It costs a listing and one read per object, only without ceph-mgr |

**Open.** The refusal names the object, but the next job does not inherit that. It reports the file only if the PG has lost an object 0 too.

Wrong guess: that the health checks are useless whenever `mgr stat` has no available manager. One that is restarting still reports the PGs.

Tests: `test_unfound_during_scan.py`, `test_unfound_beyond_health_detail.py` and `test_unfound_with_manager_timeout.py`.

## The state at the end of `--keep-offline`

The job used to list every pool again and read each dirfrag and first object: 1.07 operations per file, and 65 s on 296 simulated hosts.
Unless a mount has written, every object that the job has changed is in the plan.

| Option | Outcome |
|---|---|
| The scan's manifests, with only the PG versions of the repair's end | Rejected. A planned object would have no recorded version, so a write that trimming follows, or a revert, would go unnoticed. |
| The writers record each new version | Rejected: a write that an earlier attempt has already applied returns none. |
| **The scan's manifests, and one stat of each planned object** | Chosen. These overrides have the keys of the manifests, and are read only for a changed PG. They also cover the ranks' base inodes, tables and log headers, of which the scan has no version. |

In `test_operation_counts.py`, a whole `publish --keep-offline` of 600 files now takes 78 operations on real Ceph. After a mount's writes the pools are still listed.
The stats follow the writes' routing, so each is sent from the object's own host.
A successor reads the overrides to learn of the objects that the repair has created.

## A takeover during publication

On 31 real hosts with 6.7 million objects, a host died at the start of publication. It had the job object, so the lease changed hands, and the
successor began with a comparison. The job's own writes had changed nearly every PG, so that took 63.5 s of the 121 s that all faults added.

| Option | Outcome |
|---|---|
| Keep the lease through the outage | Rejected: while the object's PG is inactive, a live coordinator and a dead one look the same. |
| Compare only before the first write | Rejected: an operator may run another tool after every process has died, which is what the check is for. |
| **Compare once per request, and again after a gap** | Chosen. An uninterrupted request makes no comparison during publication either. |

The engine changes a value with each request, and with each takeover by a process that has not seen the lease renewed within 3 minutes. A comparison
copies it. One minute, the first choice, is less than some sites' heartbeat grace. The cost is that an outside write during such a takeover is noticed only by
the guards of the planned objects, as in an uninterrupted request.

**Omitting it entirely was wrong.** A reviewer, a model, made an unplanned dirfrag unfound while the job reopened, and deleted it with `mark_unfound_lost`. The driver had
waited for the PG and started again, now without a comparison, and reopened a tree that lacked the directory. RADOS loses an object only in a PG that has peered. So such
a driver still compares those PGs: of the metadata pool, and before the first write of all pools. An OSD's `up_thru` stands for all of its PGs, so a dead host causes a
comparison on each of its peers. For the data pools that would cost as much as before. Their objects that RADOS loses during publication get no finding, as in an uninterrupted request.

Tests: `test_unfound_during_reopening.py`, `OutsideWriteTest.DriverThatRestartsDuringPublicationListsNoPool` and `PartialFailureTest.OnlyAPromptTakeoverKeepsTheContinuityValue`.

## The cost of a comparison

**Problem.** In [the rehearsal](rehearsal.md#the-stand-in-again), one replaced OSD made the reopening take 70 s instead of 6, with 64 s in `compare_objects`.

**Wrong guess:** that the stage had too few tasks. It has one for each PG, on the host of its primary. But a backfill raises the `up_thru` of each peer, which selects all PGs of that peer, and on 31 hosts
nearly every OSD is one. Each object then cost a read through librados. On more hosts only the peers are compared, but each takes as long.

| Option | Outcome |
|---|---|
| Split the PGs' ranges over all agents | The engine does that already. The primary OSD's core still serves every read |
| Select only the PGs that have peered | Rejected: a PG's own interval needs `pg query` or ceph-mgr. Those PGs would still be read through librados |
| Compare the manifests of the scan's own batches | Rejected: they lack the epoch of a later data object's last write, and decode every dentry |
| **A batch format with only the versions, on the job's scan path** | Chosen. It reads no omap. The same code judges an object on every path |

Measured on real Ceph 16 with 4 OSDs on one overloaded host: 105,000 objects in 32 PGs, and one OSD marked down before each run. The two programs alternated on one job.

| | Seconds of the stage | RADOS operations |
|---|---|---|
| librados | 2.54, 2.60, 2.86 | 105,263 to 105,277 |
| Devices | 0.74, 0.65, 0.64 | 32, and a probe for each PG |

Without device access or the class, the cost is unchanged. That path now checkpoints after 128 objects instead of 1,024: under `--max-ops 80`, a page outlasted the time between two faults of the promise check.

Test: `test_comparison_paths.py`.

## Another program writes during `verify`

`verify` noticed only an MDS, and the progress of jobs and mounts. Comparing the PG versions alone would refuse every result in a pool that another application uses, or after any peering.
So its scan writes manifests too, and the changed PGs are compared as for a job. The progress of jobs is still read, because it also covers the time after an agent has finished the check.
The version probe needs write access, which was once the reason to reject it; a key without that gets a warning. Test: `test_verify_state.py`.

Unlike a job, `verify` never asked whether clones may exist. So once a PG had peered, it took each later data object that is a whiteout for a removed one, and refused.
It now asks, and only if it has a PG to compare.

## A frozen command

`start_job` made the filesystem not joinable, to prove that it would later be permitted to reopen it. A command that
was frozen just before did that to a filesystem in service. Monitor commands have no guard, so:

- The proof is now a command with an invalid value. A monitor checks capabilities first, so EINVAL means permitted.
- The coordinator checks for staleness after it has collected the clients' addresses, and before it blocklists them.
- The coordinator's own `joinable false` is reversed if an MDS holds a rank afterwards.
- `--restart` abandons a job by compare-and-swap against the phase that it saw.

`frozen_command_test.cc` freezes a command before each of its monitor calls in turn.

## When the pools are compared

Before the scan, the job records each PG's `last_user_version`, its primary OSD and that OSD's `up_thru`. The scan records the names of the
filesystem's objects, and the versions of those that it reads. The PGs are compared before the plan is sealed, and before each later
request that continues the job. A takeover compares them only if the request has had no coordinator for 3 minutes, or its successor
never saw one. A PG that does not answer or has unfound objects is waited for. Without ceph-mgr, finding those takes
a stat of every data object before the scan.

The workers list and stat the filesystem's objects in each PG whose version has changed, or whose primary has changed or peered. An object that
was written, created, removed or reverted makes the job stale, and the command exits with code 3 and names it. Other applications'
objects are ignored, but a pool in which they change every PG costs one such pass per comparison.

The job's own writes are recognized by their mtimes: a publisher keeps an object's mtime, and every other write has a fixed
value below the millisecond. Once the job or a mount has written, `publish --subtree` leaves the comparison to the request that
ends the publication, and a resumed reopening compares only the metadata pool. At the end of `--keep-offline`, the job records the PGs again, with the versions of the
objects that it has written. After a mount's writes, it lists all objects.
