# Scanning a failed agent's PGs from their replicas

**Problem.** On [496 hosts](thousand-hosts.md#the-faults), an agent died early in the scan. The others read its OSD's 461,420 objects through librados for 73 s,
and `resolve-inodes` then asked that OSD for sizes for 29 s. After an OSD was replaced, `compare_objects` took 468 s in the same way. The faults may add 60 s in all.

## Who reads a PG

| Option | Outcome |
|---|---|
| More hosts read through librados | No gain: the one OSD's core is the limit |
| Restart the agent | The systemd unit does, but a paused agent or a host without one remains |
| Any host that has a copy reads it, from the start | Rejected. It evens out the load, but every run would read other copies |
| **The replicas' hosts, only while the primary's host has no device reader or is far behind** | Chosen |

A task names the acting OSDs of its PG. The coordinator knows only which hosts have a reader, and the process that gets the task picks the copy that it can read, the
primary's first. So a wrong assignment costs time and nothing else. An erasure-coded shard has the same attributes as the primary's, and is treated alike.
The scan, `compare_objects` and `verify` share that code. `NSREBUILD_DISABLE_SHORTCUTS` gives the tasks no replicas.

A host is far behind if half of the stage is complete, and it still needs 2 s and half of the stage's age. Its attempt then yields when an idle host has a copy of one of its PGs.

## A replica that is bad

[An earlier entry](device-scan.md#replicas-are-not-read) rejected replicas, because the tree could depend on which copy was read.

| The replica | What happens |
|---|---|
| Is stale, incomplete or being backfilled | It fails the probe's proof, and librados reads the primary |
| Lacks an object, or has a wrong checksum in a table of onodes | The task first lists the whole copy, and the reader compares the count with the PG's statistics. Nothing of that copy is used, the agent warns, and `status` counts the fallback |
| Has a wrong checksum elsewhere | librados continues at that position. The earlier batches had valid checksums |
| Has no backtrace, an undecodable one, or clones | That object is read from the primary |
| Has other metadata | The [comparison of the replicas](bad-primary-copies.md) refuses the plan |
| Has another valid backtrace or size of a data object | The primary is [read beside the planner](bug-scanned-copy-not-compared.md). A difference refuses the plan, until the PG is repaired |

The first listing doubles the reads of onodes, but a host has only one or two PGs of each other host. Without it, the count would fail at the PG's end, when earlier batches are committed,
and only `--restart` would help. So a task on a replica is never split: each part would repeat the listing.

A damaged replica refuses no job, because a run without the fault would not have read it. It also does not count against its OSD's reader. Otherwise that OSD's own PGs would
go through librados, which omits the keys of a damaged table silently.

At first only the copies with readable devices were compared, which let a dead agent decide the tree. RADOS has no cheaper question than a read of each object: a listing's filter compares one xattr
with one value, and a scrub needs other keys. The results below precede that read, and the simulation omits it.

**Wrong guess:** that storing the PG's id refuses the next job until a repair. Any earlier deep scrub that was clean satisfied that check, and the next job then read the primary without a comparison.
The refusal now names the differing objects, and a job does not start while the copies of such a data object differ. An erasure-coded PG or a RADOS namespace still has only the weaker check.

On Ceph 18.2.7, `ceph pg repair` left the differing xattr ("1 errors, 0 fixed"), and the runbook's commands waited for good. The runbook now says to remove that copy first.

## Results

Simulated, one run each: `simulate-hosts --hosts 124 --pgs-per-osd 16 --objects 50000000 --scale 64 --seed 7301 --no-object-class --check`. Every run passed the ground-truth check.

| Seconds | `scan` | `resolve-inodes` | Whole job |
|---|---|---|---|
| Before, no fault | 14.4 | 4.0 | 84.0 |
| Before, one agent killed after 6 s | 114.2 | 21.0 | 203.7 |
| Now, no fault | 12.7 | 3.9 | 83.0 |
| Now, one agent killed after 6 s | 12.7 | 3.9 | 84.2 |

The rule for slow hosts gains the 1.7 s between the first and the third row. The first row had the object class, which a run without a fault does not use.

Tests: `test_replica_scan.py`, `bound_task_test.cc` and `device_path_test.cc`.
