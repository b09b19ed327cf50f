# A PG changed, and the job did not compare it

**Found** by testers, all models. Each history ended with exit code 0, and with zeros or a missing name that no finding reported.

| Script | History |
|---|---|
| `test_record_unfound_after_read_error.py` | All copies of an object fail their checksums, and it is marked lost after `plan` |
| `test_record_unfound_at_start.py` | An object becomes unfound seconds before the scan, and is marked lost later |
| `test_record_rados_copy.py` | The operator restores an object with `rados cp` after `plan` |
| `test_successor_pg_repair.py` | `pg repair` restores a primary's object after `plan` |
| `test_record_loss_during_publication.py` | A dirfrag is marked lost during the publication |
| `test_successor_activating.py` | A dirfrag is lost while the activation waits for an MDS |
| `test_record_inactive_pg_at_start.py`, `test_known_lost_object.py` | A later data object is lost in a filesystem that has, or is assumed to have, clones |

## Which PGs are compared

**Cause.** Only a PG with a new `last_user_version` or interval was compared. The first four histories change neither.

| Option | Outcome |
|---|---|
| The PG's `last_update` | Rejected: a repair does not raise it, and each of our own probes does |
| Compare every PG at each check | Only without statistics. Through librados, each check would read more objects than the scan |
| **The PG's counters** | Chosen: `num_objects`, `num_write`, `num_objects_repaired`, `num_objects_unfound`, and `stats_invalid`, which a lost object sets |

The counters come from the primaries if the key may query them and the pool has at most 1,024 PGs, and otherwise from ceph-mgr, or the primaries without one.
Those of ceph-mgr are up to 5 s old, so a later request first waits for 6 s. Before the seal their write counts are ignored, because they may lack the job's own probes.
A PG whose counters are estimates or unknown is always compared. The counters have a value of their own, so no stored record has changed.

## When

**Cause.** Nothing was compared between the seal and the reopening of one request, nor in phase `activating`.

**Fix.** The job also compares before it resets the journals, and before it lets an MDS start. Its own writes have changed nearly every PG by then, so those checks
cover the metadata PGs that have peered, and each PG whose counters show a loss or a repair. Phase `activating` is checked until an MDS has held a rank. The manifests are kept until then too;
they were deleted at the first poll, so a successor missed a lost object (`test_record_manifests_after_activation.py`).

Wrong guess: that `stats_invalid` lasts. A tester showed that Ceph scrubs such a PG at once, which the lab's clusters disable (`test_loss_before_scrub.py`). So these checks also cover
the peered PGs of each data pool in which any count has changed. After an OSD's failure, that compares the PGs of its peers. A loss without peering is still missed here once it is scrubbed.

## Whiteouts

**Cause.** If the filesystem might have clones, any later data object that vanished was taken for a trimmed whiteout.

**Fix.** An OSD trims only the ids in the OSD map's `removed_snaps_queue`, and only an MDS adds to that. The job records whether a data pool's queue had an entry when
the scan began. If none had, a vanished object is a loss, also for the job's successor.

**Cost.** A query of the counters at each check. 6 s for each later request if they come from ceph-mgr. A whole comparison at the seal and at each later request for a key that has
no statistics, and for the PGs that have split since their last scrub.

**Open.** A loss while snapshots are being trimmed, of an object that the mount created, or before an MDS ran: see `known_issues/lost_later_object.txt`. With the counters of
ceph-mgr, a loss in a data pool in the last 5 s before the reopening, and a `rados cp` over an existing object during the scan. A `rados cp` over an object without a recorded version is noticed only if
the OSD map has changed since the scan began and, for file data, the filesystem has no clones.

No stored evidence decides the two cases of that file:

| Lost object | History with the same objects and job state | What would decide it |
|---|---|---|
| The mount created it | The mount skipped that range. Its write log is cleared with each acknowledgment, and a later job's manifests never had the object | A durable record before each object's first write: one more serial round trip for each 4 MiB, and a key for each object in the state pool. Not built |
| An MDS has run since | A client punched a hole, and died before it sent the new ctime. The OSD removes the object at once | Nothing. A doubt for each unchanged inode would make every later incident compare all manifests of a job that was planned and never deleted. Not built |

**Tests.** `test_unfound_after_read_error.py`, `test_unfound_at_start.py`, `test_rados_copy.py`, `test_pg_repair_after_plan.py`, `test_loss_during_publication.py`,
`test_loss_during_activation.py`, `test_inactive_pg_at_start.py` and `test_lost_later_object.py`.
