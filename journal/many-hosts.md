# From 12 hosts to 1,000

The target was 120 s for 200 million objects on 1,000 one-core hosts. The one run took 424 s, and was not checked
against the ground truth. [docs/scale.md](../docs/scale.md) has the hardware. All figures are single runs on real Ceph.

## What the smaller runs changed

| Seen | Change | Gain |
|---|---|---|
| 12 hosts: resolve took 25 s, in remote `stat` calls | The object class returns the sizes of later objects | 1.7 s, with other changes |
| 12 hosts: no locality, because `osdmaptool` was missing | Bundled; the store now falls back to `pg map` | Not measured alone |
| 100 hosts: idle agents overloaded one slow OSD for 117 s | A limit on the attempts per host | On 996 hosts, the last 80 of 16,384 PGs took 11 s |
| Generation left most hosts half idle | `place_pgs.py` evens out the PGs | 74 s to 40 s for 240,000 objects on 12 hosts |
| Each checker shard listed all of lost+found, and each unit read the root | One shard lists it, and the root's children are read once | Not measured |

Batch scheduling, glibc tunables, no data CRC and shorter PG logs in the OSDs together changed nothing: 40 s.

## The run

| Stage | 12 hosts | 270 hosts, 15% of the data each | 996 hosts | Tasks |
|---|---|---|---|---|
| `scan` | 12.6 | 4.1 | 37.1 | 16,384 |
| Merges of ancestor chains and evidence | none | 2.7 | 23.1 | 3,865 |
| `scan_ancestors` | 0.6 | 0.8 | 7.4 | 982 |
| `scan_journals` | under 0.5 | 1.4 | 7.6 | 9 |
| `resolve-inodes` | 1.7 | 1.1 | 23.5 | 1,499 |
| `settle-names` | 0.7 | 2.2 | 20.5 | 474 |
| `cut-cycles` | 0.6 | 1.8 | 11.7 | 226 |
| `place-inodes` | under 0.5 | 0.6 | 12.6 | 404 |
| `trace-paths` | 0.9 | 1.8 | 53.4 | 538 |
| `sum-statistics`, `route-changes` | under 1 | 4.0 | 13.8 | 926 |
| `build-objects` | 4.6 | 4.8 | 19.9 | 1,450 |
| `write_objects` | 8.8 | 7.7 | 33.4 | 1,992 |
| `write_statistics` | 5.3 | 1.4 | 93.2, of which 79 waiting for a failed host | 1,992 |

No profile was taken, so the causes below are inferred from the progress log and the code.

- **Tails.** 77% of `resolve-inodes` was done in 5 s, and the rest took 18 s more. A task reads from dozens of OSDs
  and waits for the slowest. Some hosts were saturated, and the tunnel delays the first packet to an idle peer.
  A copy of the task does not help, since it reads the same runs from the same OSDs.
- **One table for all tasks.** `trace-paths` and `cut-cycles` look up ancestors in the directory rows, which one merge
  had put into about 250 runs. So a quarter of the OSDs served every task, once per level of depth.
- **Too few tasks.** The task count assumes local costs per record. Six long stages used 226 to 538 of 1,992 threads.
- **One control object.** Each publishing batch reads it once or twice: about 20,000 reads on one OSD per stage.

## What to try, in order

None of these was built then, because there was no machine time left to measure them.

1. Read a run from its other replica when the primary is slow. Runs are immutable and checksummed, so that is safe.
   [Measured later](store-windows.md#replica-reads): it is safe, but a replica refuses a fresh run, and everything after 5 s.
   Replaced by second copies: see [engine-shuffle.md](engine-shuffle.md#a-dead-osd).
2. Compute paths by joins in log(depth) shuffles, as the first design had it, when a job has hundreds of hosts.
   Lookups won on one host because they touch only the changed directories.
   [Measured later](ancestor-paths.md): hints from the directories' own backtraces need no shuffle at all. Joins win only if the metadata pool is lost.
3. Take the task count from the measured latency of the state pool. Not built: the [grid](engine-shuffle.md#a-grid-of-hosts) bounds what a task reads.
4. Key object changes by placement, so that a task writes to its own host's PGs.

The fourth is now built, and was the largest single gain in the simulation: [local-repairs.md](local-repairs.md).

## Wrong guesses

- **"Weak scaling from 12 hosts predicts about 150 s."** The 270-host rehearsal had too little data to show the
  tails or the table's cost, and its 47 s looked reassuring.
- **"Generation takes 13 minutes."** It nearly did, but 4,000 threads each sent bursts to random OSDs, and collected
  in the queues of the six slowest. After 300 s their writes timed out, which ended three quarters of the shards with
  77% of the objects written. Completing them with `damage --restore` took 400 s, which was the time meant for the
  run with faults. The lab's timeout is now an hour.
- **"A long heartbeat grace is the safe choice."** No OSD was ever falsely marked down, but four hosts failed within
  seven minutes, and each stalled every client until it was marked down by hand. The script now uses 30 s.
- **"The checker can report at its end."** A shard that is stalled or stopped reports nothing, so five minutes of
  checking left no result, even after it was cut down to a sixth of the shards.

## After the redesign

Real runs with 210,000 objects per host on 12 hosts. The first row had another seed and cluster.

| Code | Scan path | `scan_pools` | `resolve_inodes` | `build_objects` | Writes | Whole command |
|---|---|---|---|---|---|---|
| 0.1.0 | Object class | 12.6 | 1.7 | 4.6 | 14.1 | 39.2 |
| The grid, local repairs and device reads; idle agents steal scan tasks | Devices, 24% librados | 53.7 | 9.2 | 2.3 | 13.8 | 87.6 |
| Scan tasks stay on the host that has the device, and the later changes | Devices | 8.1 | 1.5 | 2.5 | 10.8 | 29.4 |

Simulated: 102 s became 50.6 on 296 hosts, and 323 became 121.0 on 996. Until `write_objects`, 296 hosts need 27 s and 996 need 64.

- **Wrong guess: "work stealing never hurts."** 73% of the scan was done after 11 s. The stolen PGs then went through librados, at 50 times
  the cost, and most of that fell on the OSD of the slow host that the thief meant to relieve. The simulation had no device reader yet.
- **Wrong guess: "mark failed OSDs out between the steps, so that two failures cannot share a PG."** On 8 hosts the backfill made `verify`
  take 110 s instead of 7. The script now does that only before the untimed check, and freezes a host that shares no PG with a failed one.
- Locality barely changes the writes on 12 hosts. A replicated write costs the OSDs more CPU time than its messages do.

Other real runs of 0.1.0: 198 s on 100 hosts with CRUSH's placement, 46.8 s on 270 hosts with 15% of the load, and on 12 hosts 81 and 86 s
without the object class, 21 s for `undo` and 13 s for `verify`. On one disk of 150 IOPS the object class scanned 420,000 objects in 25 to
30 s, and `build_objects` did not finish in 120 s.
