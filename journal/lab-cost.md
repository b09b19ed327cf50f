# A cheaper lab that survives host failures

## Problem

On 296 one-core hosts, generation took 1,028 s and the ground-truth check 446 s: more machine time than all
recoveries together. A shard owned ranges of nodes, so nearly every operation was remote. On 1,000 hosts, failed hosts
left the check without any result.

All figures are from real Ceph on 12 one-core OSD hosts with 2 replicas, unless they say otherwise.
Nothing here was measured on more hosts. With 63,000 objects per host, the versions alternating, and every check passing:

| Seconds, in three runs | 0.2.0 | Now |
|---|---|---|
| `generate --damaged`, until the last shard ends | 122, 141, 113 | 39, 43, 41 |
| Its CPU time on the median host, with the OSD and the network | 80, 84, 79 | 29, 30, 30 |
| `check`, until the last shard ends | 33, 31, 32 | 12, 11, 12 |
| Its CPU time on the median host | 19, 19, 21 | 8, 9, 8 |

## Each change by itself

Single runs, with 31,500 objects per host. Seconds until the last shard ended, then the median host's OSD CPU time.

| | Generate | OSD | Check | OSD |
|---|---|---|---|---|
| 0.2.0 | 70.4 | 26 | 13.4 | 3.5 |
| Each shard has its own PGs | 64.1 | 24 | 10.5 | 3 |
| And the OSD's request threads have `SCHED_RR` (chosen) | 18.2 | 12 | 5.7 | 2 |
| And the lab's process has it too | 19.7 | 12 | 12.7 | 2 |
| The same with 8 threads instead of 4 | 19.0 | 11 | 13.0 | 2 |
| The same with 16 threads, and batches of 64 instead of 256 | 19.2 | 12 | 13.3 | 2 |

With half as many objects, generation took 19.4 s with default scheduling, 16.3 s with `SCHED_BATCH` and 12 threads,
and 10.2 s with `SCHED_FIFO`. The 64.1 s above had one host with 52 s of CPU time, against a median of 34, so it
understates the gain of locality. The prefetch of dirfrags was not timed alone. The prefetch of the second level and the
recorded verdicts came after the alternated comparison, and ran only in the trial with destroyed hosts.

**The wrong guess was that locality would halve generation.** The profile of 0.2.0 gave 70% to Ceph's threads and
only 16% to the tunnel, which locality lowered to 10%. A write passes through the messenger, an op thread,
`bstore_kv_sync` and back. The likely cause of the cost is that on one core each wake-up preempts the waker, so every
thread handles one operation at a time, and BlueStore commits small batches. A real-time thread runs until its queue is
empty. The policy can change while the OSD runs, so the recovery still meets the same OSD process with warm caches.

- RocksDB's background threads and the heartbeats keep the default policy, and `--reset-on-fork` keeps it from new
  threads. A compaction would otherwise compete with the requests at their own priority.
- A real-time lab process made the check twice as slow, at the same CPU time. It probably starves the tunnel.
- A third of what remains is `malloc` and page faults: Debian's OSD has no tcmalloc. Preloading another allocator, or
  disabling RocksDB's WAL, needs an OSD restart or would change the recovery's figures too. Neither was tried.
- `ceph-objectstore-tool --op import` costs 690 µs per object and replica. The OSD now needs 185.

## Finding a shard's objects

A name's PG is a hash, so each shard must hash every name. At 200 million objects, on one core of a loaded host:

| Option | Seconds per host |
|---|---|
| `locate_node`, `format_object_name` and `compute_position` for each | 243, extrapolated from 2 million nodes |
| **A preorder walk, with names formatted and hashed in vector registers** | 2.6 to 2.8 |
| Each host hashes a range, and sends the names to their hosts | Not built: an all-to-all exchange and a barrier, to save 3 s |

A segment is a range of nodes, so a process that adopts one hashes only a sixteenth of the names.

The shards must agree on the owner of each PG, or objects are skipped without an error. The OSD map changes when a host
fails between the starts of two shards. So `place_pgs.py` stores the primaries once, and they are only a hint for
locality: any stored list tiles the hash space.

## The same checks on two hosts

The checker compared each backtrace with the dentry that it had just read. Now the host of the object and the host of the
directory each compare with the expected tree. One condition joins them: a backtrace must not be newer than its stored
inode. The directory's side already requires the inode to have at least the winning claim's version, so only a backtrace
above that version needs its dentry read. Objects are now also checked when their dentry is missing.

Directories stay divided by node ranges. A dirfrag's host would need a remote read anyway, for the directory's inode.
A work unit instead reads its generated dirfrags and its ancestors' dentries in one round, which also answers the
lookups of the directories inside the unit. That is about one remote operation per directory, where it was three per
directory and one per data object. The first two levels are read once per process, since every unit needs them.

Evidence that nothing changed:

- Dumps of both pools after 0.2.0's `generate --damaged` and after the new one are equal: 105,195 objects, with their
  data, mtimes, xattrs and omaps. So is the dump after a recovery and `damage --restore`.
- On 3,000 random single changes of a healthy in-memory filesystem (removed objects and keys, flipped bits, copied
  dentries, other sizes), both checkers gave the same count of each violation. 1,824 of the changes had one.
- The falsification tests pass with both checkers, including four new ones for the split comparison.

## Failed hosts

| Where the progress is kept | |
|---|---|
| An omap with guarded writes | Its OSD may be the failed host, has one saturated core, and needs a pool that the recovery would see |
| **The monitors' `config-key` store** | Chosen. It has no compare-and-swap, so each process writes only its own record |

Segments are idempotent, so two processes may run the same one. The totals take the owner's finished prefix, and each
later segment once. Idle processes divide a failed shard by rendezvous hashing; one adopter would double the step's time
while all others wait. The first version let one process win two segments while others stayed idle.

A paused writer is the hazard: it could rewrite the damage after the recovery. So a run is complete only when every
process that may write is blocklisted, and a process records that it may write before it reads the state that lets it.

Failure is judged by the observer's clock, and a gap between two polls counts for at most 20 s. Otherwise an outage of the
monitors would fail every shard. A verdict is recorded, so that processes that finish later need not wait again.

A dump of 1,000 records costs a monitor 8.6 ms (one host, records of 473 bytes). Only idle processes poll, every 10 s at
that size, so three monitors should each spend up to 0.3 cores. A ring of watchers would be cheaper, but misses a process
that fails after its own shard while its neighbour is dead.

With shard 0's host destroyed after 4 of its segments, the 11 others finished the generation 80 s later. After a
recovery, a second host was destroyed during the check. The other 10 adopted 32 segments and passed in 103 s, with the
exact counts of files and objects.
