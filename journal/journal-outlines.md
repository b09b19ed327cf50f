# Dividing a long journal among hosts

## The problem

On [496 one-core hosts](thousand-hosts.md), `scan_journals` took 24 s after the pools' 12 s: one task read 900 MB and decoded 840,000 entries. The two destroyed journals
took nearly as long, with nothing to decode. On 64 such hosts, 110 MB took 6.8 s, against 3.7 s for the merges beside it. The search for clients was a chain of five stages, 13 s on 496 hosts.
A journal with peer updates, or one whose leader or header is in doubt, was read two to five times.

## The options

| Option | Result |
|---|---|
| Read ahead | Not built. A 4 MiB read costs about 60 ms, probably most of it in the tunnel on the same core, so the destroyed journals' time would remain. |
| Start the one task beside the scan | Not built. It needs a second listing of the metadata pool, and by estimate still ends 8 s after the merges, or a minute on a slow host. |
| Extract slices independently | Not built. The records would change: `MetablobExtractor` keeps the newest record of each 2 MiB of entries, and several trackers need every event in order. |
| **Outline, one pass in order, extract in batches** | Built. The records are byte for byte the same. |

1. `outline_journals` runs beside `scan`, one task for each object, on its host. It removes the dirlumps of each valid update and keeps a `LumpSummary` of them. Rare or invalid events stay whole.
   The objects are those that the search for clients has found. The outlines follow the record of the PG versions, so a later write stops the job.
2. `scan_journals` is still one task for each rank, with the same code, and still takes the list of objects from the scan. It reads the outlines, and reads an object itself if that has none,
   or if bytes within another entry look like an entry. It only counts the bytes of each metablob, which gives the extractor's flushes.
3. `scan_metablobs` extracts the entries between those flushes, 8 MiB in each task.

Journals of fewer than 16 objects, of another format, and those of a backup are read as before. The comparison of a headerless journal with the stored dirfrags still reads it in one task.

The search for clients now reads each object on its own host. The coordinator reads the headers first, so the listing starts at once, beside the other stages, and each of its tasks reads the objects that it lists.
Five stages and a merge became two in a row.

## Measured

Real Ceph 16.2.15 on one loaded machine, with 4 threads: 960,000 files and four journals of 19 objects, two destroyed, with 120,000 entries in the others. One run each, so trust the counts more than the times.

| | Before | After |
|---|---|---|
| Thread time of the tasks that are one for each rank | 6.4 s | 0.5 s |
| Bytes that they read | About 300 MB | 2.2 MB of outlines, and under 2 MiB of each journal |
| Thread time of the divided tasks | | 3.3 s of outlines, 1.7 s of batches |
| Records of the journals | 533,939 | 533,939 |
| Stages in a row in the search for clients | 5 | 2 |

The audit logs were equal, also with the shortcuts disabled. The cost is one more read and decoding of each long journal. So a process with about as few threads as there are journals gains nothing:
in a second pair of runs, the stages after `scan` took 2.0 s instead of 1.4. With 32 threads on a journal of 1 GB, the peak memory rose from 524 to about 750 MiB, of a limit of 1,024.
It was 936 MiB while the parser copied whole objects.

On 64 one-core hosts with four journals of 110 MB, one run each, with other changes to the scan in the second. Both gave the same tree.

| Seconds | Before | After |
|---|---|---|
| The search for clients | 3.0 | 1.2 |
| `outline_journals`, beside the scan | | 0.3 |
| `scan_journals` | 6.8 | 2.0 |
| `scan_metablobs` | | 1.1 |
| From the end of `scan` to the last evidence | 6.8 | 3.2, as the merges beside it |

On 496 such hosts, with the journals of 900 MB, in one run: the search for clients took 2.9 s instead of 12.6, `scan_journals` 5.0 s instead of 24.4, and `scan_metablobs` 0.7 s.
The outlines ended 5.7 s before the scan, and the last batch 0.9 s after the merges and `scan_ancestors`. That run also had other changes.

The pass in order costs 2 µs of CPU time per entry on the loaded machine, against 7 µs for the other two stages together.
Nothing copies it any more, so the scheduler now gives the tasks of a small stage to the hosts that have been fastest. That change was not measured by itself.

## Not built

- **The pass in order beside the scan.** It would need the scan's list of objects in advance, and a way to discard a stage. It could gain those 0.9 s.
- **The search for clients beside the scan.** A client that only a journal names could then write during the scan, and stop the job.
- **Shorter barriers.** A stage with next to no work takes 0.1 s on those 64 hosts: one notification each way, and one write of the outputs. Before the seal, the log is written in the background.

## Wrong guesses

- **"The task waits for half of its time, so reading ahead halves it."** The destroyed journals showed that the reads alone take that long.
- **"The search for clients can make the outlines, and so read each journal once."** It precedes the record of the PG versions, and may be hours old. A `ceph pg repair` in between changes no version.
- **"A successor of the coordinator finds the survey's dataset."** It omits the search for clients once they are blocklisted, and would have read each journal in one task. The list of outlined objects is now a value of the job.
