# From 12 hosts to 1,000

The target was 120 s for 200 million objects on 1,000 one-core hosts. The one run took 424 s, and was not checked
against the ground truth. The hosts were like those of [the later run](thousand-hosts.md), and the product was 0.1.0. All figures are single runs on real Ceph.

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

None of these is built, because there was no machine time left to measure them.

1. Read a run from its other replica when the primary is slow. Runs are immutable and checksummed, so that is safe.
2. Compute paths by joins in log(depth) shuffles, as the first design had it, when a job has hundreds of hosts.
   Lookups won on one host because they touch only the changed directories.
3. Take the task count from the measured latency of the state pool.
4. Key object changes by placement, so that a task writes to its own host's PGs.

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
