# Asking every PG

## The problem

On 496 hosts, 29 s of 0.4.0's 332 were outside any stage, and 17 s merged the manifests to compare one PG. The bug fixes added a query of the PGs'
[counters](bug-unversioned-pg-changes.md) to each check, and a check before the journals' reset. By reading, `recover --keep-offline` then made one process send, for 16,384 PGs:

| Point | Version probes | Scrub queries | `pg ls` of both pools, 39 MB |
|---|---|---|---|
| Preflight | | 16,384 | 1 |
| Before the scan | 16,384 | | 1 |
| The count of listed objects | | | 1 |
| Before the seal | 16,384 | | 1 |
| Before the first write | | 16,384 | 1 |
| Before the reset | 16,384 | | 1 |
| The end of the repair | 16,384 | | 1 |

Each later request also waited 6 s for ceph-mgr. On 64 real one-core hosts with 2,048 PGs, these points took 18.6 s of 148 s, with the rest of the command's start.

## One task per host

A stage `survey_pgs` asks each host's own OSDs, if the filesystem has 256 PGs and more than one host. Its name is random, because a resumed stage would return old versions.

| Option | Outcome |
|---|---|
| More requests in flight | Rejected: the process's core is the limit, and `pg ls` has no smaller form with `num_write` |
| The scan's tasks record their own PG's version | Rejected: a task can be split or repeated, and the later checks need a stage anyway |
| The replies in a dataset | Rejected: the coordinator would need a merge stage, or a read from each of 496 idle peers |
| The replies in one object's omap | Rejected: the same 496 new connections, at one OSD |
| **The replies in the tasks' commits** | Chosen. Each is the name of a maximum, which `status` does not show |

- The tasks get the counters from `pg query`. They are current, so nothing waits for ceph-mgr. With the keys of `create-keys` the OSDs refuse that query, and the coordinator still uses `pg ls`.
- The search for scrub errors runs beside the search for clients, and again beside the stages that precede the first write. It ends before any client is blocklisted.
- The count of listed objects needs no query if the counters from before the scan have the same sum.
- After the job's writes, a data pool is probed only if one of its PGs has peered.

That leaves four stages on the critical path. **Wrong guess:** that the preflight could always leave the scrub errors to the job. With the tasks forced on, `test_forgotten_scrub_error.py` showed that
`--restart` then replaced a job before it was refused. So the preflight still asks every PG itself if the latest job is unfinished.

A stage stays in the job's log, and the driver starts again for as long as a PG has unfound objects. So after a survey that has met some, only the monitors are asked until they are resolved.

## Which PGs have peered

An OSD has one `up_thru` for all of its PGs. On 64 hosts, the loss of one host made 1,056 of 2,048 PGs count as changed, although about 64 had a copy there.
`pg query` also gives the first epoch of the PG's interval. If that is no later than the OSD map of the recorded state, the PG is in the interval in which it answered the recorded probe, and keeps its recorded `up_thru`.

That holds only for a state whose PGs have all answered a probe. Otherwise a PG could be recorded while it peers, and never be compared. So a pool is either probed whole or keeps its earlier state.
The epoch in ceph-mgr's list is not used, because it lags.

## Their manifests

Each host's runs have manifests from all over the key space, so the engine merged all of them before one PG was compared: 5.7 s on 64 hosts, and 17 s on 496.

| Option | Outcome |
|---|---|
| Merge them beside the planner | Rejected: every healthy run would pay, on threads that the planner needs |
| Merge them once an OSD is down | Rejected: a later request, such as the reopening after a replacement, has nothing to overlap it with |
| One run for each PG | Rejected: the coordinator's memory grows with the runs |
| **Each host filters the runs that it has written** | Chosen, if at most half of the PGs have changed. The reads are local, and only the former primaries' hosts have output |

## The result

On 496 real hosts (900e339f, one run), the four surveys on the critical path took 0.6, 1.1, 0.7 and 0.3 s, and the two beside other stages 2.4 and 2.0 s. No PG was compared.
Of 135 s, 14.5 s were outside any stage, and 9.1 s of those before the first one.

That start was not traced there. On a local cluster it makes about 100 serial round trips. On a generated map of 496 hosts, `osdmaptool` takes 0.7 s of CPU for a pool of 8,000 PGs, and it maps all three
pools again once the state pool is created or tagged. Keeping the mappings while no OSD's `up_thru` changes was not built: a new primary would then show only after it has begun to peer.

**Tests.** `test_pg_survey.py` and `pg_survey_test.cc`.
