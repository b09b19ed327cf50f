# Scanning from the OSDs' devices

This entry is about the agent's side: which copy is read, how it is proved current, and how the readers are run.
[device-reader.md](device-reader.md) is about the reader library.

## The problem

librados costs about 150 µs of CPU per object, and a hard drive gives it 105 dirfrags per second. The object class avoids
that, but needs a restart of every OSD and one exact binary, so no site has it on the day of an incident. A prototype read the
same evidence from the devices of a running OSD at 3 µs per object.

## Proving that a copy is current

The proof may use only the runbook's keys. `pg query`, which the prototype used, needs `osd 'allow *'`.

| Option | Result |
|---|---|
| The copy's `last_user_version` equals the reply to a probe (the removal of an absent object) | Not enough. An OSD that stopped with one unacknowledged write can have the same version as the PG that went on without it. An image of the device, such as a test's checkpoint, has the same version as long as nobody writes. Snapshot trimming does not raise that version either. |
| Also require that the copy's `last_update` has the current OSD map epoch | Still passes for a second running cluster that was started from the same image, as benchmarks do. |
| Compare the copy's last written object with RADOS | The last write may be a removal, and the log must be decoded. |
| **Give the probe a random name, and look for it in the copy's PG log** | Chosen. A failed write is logged on every acting OSD before the reply, so that a resent request gets the same error. Only a copy that served the PG at that moment can have the name. A substring search of the log values is enough. |

With a fixed probe name, the test with an earlier image of the OSD fails: 99.8% of the objects came from the image.

The version is still compared, before and after each batch. That rejects a write which the copy has and which may yet be rolled
back. No probe follows the read: the batches are those of one version, as a read through librados would be, and the job compares
all PG versions again before it seals the plan.

The probe is a replicated write, so it waits for a dead replica, while reads through the primary go on. It therefore times out
after 2 s. The first version fell back at once, which would send a whole PG through librados after any pause of the agent. Now the
agent waits for a listing of one position, as every path must, and probes once more.

My first design assumed a reader that sees one snapshot of the database. It had to probe all PGs of an OSD before opening it, needed
each OSD's list of PGs in the stage's parameters, and split an OSD into windows if its WAL exceeded the memory. A reader that follows
the WAL removed all three.

## One process for each OSD

| Option | Result |
|---|---|
| RocksDB in the agent | Damaged tables abort inside RocksDB, and the agent has the network and a cephx key. |
| A second executable | Starts faster, but an installation that copies only `nsrebuild` would silently lose the path. |
| **`/proc/self/exe` with a hidden argument** | Chosen. It is the same build even after an upgrade, so the protocol needs no version. |

Each task thread gets a socket pair of its own through `SCM_RIGHTS`, and the reader a thread for it. Closing the socket cancels the
request, and the socket's buffer is the flow control. The seccomp filter is a list of allowed calls, applied after the devices are
open; a network namespace would need privileges or user namespaces. A stall is detected by the reader's CPU clock, because a
timeout on replies cannot tell a stopped reader from the replay of a large WAL under a rate limit.

## Memory on a server with many OSDs

See [reader-memory.md](reader-memory.md).

## Work stealing

An idle host that takes a range of another host's PG reads it through librados. That costs the slow host's own OSD about 110 µs per
object, against 3 µs if it had kept the range. So such tasks stay on their host while its agent works. Those costs are the prototype's;
the gain of this rule and of the groups has not been measured by itself.

## Simulated scan times

`simulate-hosts --hosts 12 --objects 2400000 --scale 16`, one run each. The device reader's costs there are assumptions.

| Options | Path | `scan_pools` | Operations |
|---|---|---|---|
| | device | 7.9 s | 227 |
| `--no-device-access` | object class | 6.1 s | 4,994 |
| and `--no-object-class` | librados | 57.1 s | 2,073,434 |
| `--slow-host-share 0.084 --slow-host-factor 10` | device | 85.1 s | 346 |

The 2 s of the WAL replay make the device slower than the class at this size; `auto` does not weigh that. One host at a tenth of the speed
makes the scan 10.8 times as long, against a target of 1.5.

## Replicas are not read

Reading data PGs from replicas is the only way to move the scan off a slow host. It [came later](replica-scan.md). At first it was not built, because I found no exact confirmation
that fits into the scan:

- A missing object or an undecodable backtrace is visible in the task, and could be confirmed through RADOS there.
- A valid backtrace that differs from the primary's shows only after the shuffle. By then its ancestor chain has displaced the true
  claims, since each scanner writes only claims that beat its earlier ones.
- A replica that has the old backtrace where the primary has a new one shows no anomaly at all.

In the last two cases the tree would depend on which host was slow. A digest from the primary costs it the same read.
A backfilled replica also keeps a `last_user_version` that is too low until the next write (3 against 304).

## A scanned stat is a cache of the planner's read

The object class and a device give the stat of every later data object; librados only lists them, and the planner reads the few that a rule requests.
Both used to fill the same field, so the rules saw more on one path, and the planner skipped its read. That read also recorded the object's version.
So with snapshots, the class missed two outside changes that librados noticed: a write to a file's last object that trimming followed, and a removal that left no whiteout.
The job then published an outdated size. A successor also took such a lost object for a trimmed whiteout, and did not report it.

| Option | Outcome |
|---|---|
| Record every scanned version in the manifest | Rejected. It closes the hole, but the class would then refuse jobs and report lost objects that librados does not. |
| Give no stat of later objects | Rejected: a read per file of several objects, and k - 1 per file that only snapshots have. |
| **A separate field that no rule sees** | Chosen. It answers the planner's request, with all effects of the read. The rules request the same objects in the same rounds on every path, so it can also mark whiteouts. |

The version costs its varint per later object, and only if the filesystem may have clones. Test: `test_change_of_a_last_object_is_named_despite_snapshot_trimming`.

The comparison of changed PGs needs to know whether an object was trimmed since its last write, so it has [a batch format of its own](outside-writers.md#the-cost-of-a-comparison).

## Access is off by default

A readable device exposes every pool of its OSD, whatever the agent's key allows. So neither the systemd unit nor `agent-spec` grants it unless asked.
A container must be privileged: Kubernetes has no other way to give it a host's block device. cephadm passes further arguments to the engine, but
`--device-cgroup-rule` needs spaces, which no test here could run through its script.

## Clones

The librados path reads a clone at one of its snapshot ids, and an OSD answers `ENOENT` for a removed id. A device shows such a clone
until it is trimmed, so the reader omits clones whose ids are all in the job's list of removed snapshots.

Each clone's backtrace used to give one record for every ancestor, so a top-level directory got one for each file that only snapshots
have: up to 960 million under one key. An attempt now writes an ancestor only if it extends the snapshot range or raises the version, which is how
the consumer merges them anyway. In the unit test, 1,001 records become one.

One mistake: the device's handling of clones replaced the object class's unconditional deferral, but only the device's requests said whether
clones may exist. So the class skipped the clones of an existing head. The test that compares the three paths passed, because its clones had
the same backtraces as their heads; a snapshot test found it.
