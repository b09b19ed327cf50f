# Which earlier job a command continues

A half-published job has the only record of the inodes that it was moving, and its options decide the tree. A command that overlooks that job, adopts a foreign one or drops
its options gives a wrong result with exit code 0. Testers, which are models, found each case below by damaging one object that identifies a job.

## A lost state pointer

A job in the pool `spare` published the source of three moves, and `state_pointer` was lost. `recover` exited with 0, and the moved inodes were root's.

| Step | Outcome |
|---|---|
| Refuse if the interlock is set, and a pool with nsrebuild's tag has an unfinished repair | Missed a lost interlock, a pool without the tag, and a recreated MDS map |
| Drop the condition of the interlock | Kept. No test needed it |
| If the interlock is set and unexplained, probe every replicated pool for the counters of the ids 1 to 256, and restore the pointer | Kept. A pool that the operator has created never has the tag, so that case needed no further fault |
| List the pools instead | Rejected: a shared pool may have billions of objects |
| Refuse while the interlock is unexplained | Rejected: no step resolves it once the state pool is gone. The command warns |

**Cost.** 256 reads per pool, only without a pointer and with an interlock. With an inactive, unused state pool, `plan` took 94 s after the first step, against 32 s on an
earlier build (one run each); the search for stored scrub errors probably had a share.

**Limit.** An unreadable pool gives only the warning. Without pointer and interlock, an untagged pool or an earlier id is not searched. The inodes are then root's, with `attributes-lost`.

## The job of another filesystem

Jobs are found by filesystem id, and a rebuilt monitor store gives out the ids anew. In a shared state pool, `cleanup` deleted another filesystem's job, and an agent called
a new job stale. The check first ran only in `start_job`, then in every command, then also in agents and the mount. It first asked the MDS maps for the owner of the job's metadata
pool, and then that pool's tag. A job whose owner neither named was still adopted.

The question was the wrong way round. A job now belongs to a filesystem only if that has its metadata pool, or its first data pool while no other has the metadata pool. The
maps and tags otherwise only supply the owner's name. **Cost:** the job of a removed filesystem blocks its state pool for a new one with the same id, until the operator names another pool.

## The options of a job that cannot be resumed

`recover` would have resumed the job with `--prefer-dentries` or `--infer-owners`, so its replacement must have them.

| Fault | Cause |
|---|---|
| Dropped after a corrupt control record, and then after an absent one | The job read as retired, and only stale jobs passed options on |
| Inherited from an undone job with a corrupt record | That fix. The phase was in the record, so the latest request now decides |
| Dropped after a refused `undo` | That fix. Only an `undo` that succeeded counts |
| Dropped if the command stopped before it had created the successor, also for a stale job | The reason for the replacement was only in that process |

The rule now reads stored state alone: the newest job is stale, or its control object is absent or recreated, and it was not undone. Inheriting from every retired job was rejected,
because a `--restart` in another pool retires one too. An interrupted `--restart` of a stale or damaged job passes its options to a later plain `recover`, as it does if it is interrupted a
moment earlier.

## Trimmed MDS maps

With standby-replay, `last_failure_osd_epoch` is 0 after `fs fail`, so the failure is identified by its MDS map epoch. 800 epochs later the monitors had trimmed that map, and `undo` said
that an MDS had run. The job now stores the epoch that it saw. If the history starts at most one epoch later, no MDS can have taken and lost a rank unseen. After the first write, the
interlock proves the same for any history.

A plan that has written nothing still becomes stale after two or more trimmed changes of its map. Those may have been two settings, or an MDS that took a rank and failed, and only the
first leaves the plan valid. This loses nothing and gives no wrong tree: `recover` scans again. As after any MDS, the new job has only the options of its own command.

## Tests

`job_identity_test.cc`, of whose seven tests five failed before the last step of each section; the other two guard against inheriting too much. `test_unfinished_job_without_pointer.py`,
`test_job_of_other_filesystem.py`, `test_agent_of_other_filesystem.py`, `test_options_after_*.py` and `test_undo_after_monitors_trimmed_mds_maps`.

## The life of the state pointer

Before its first write, a job records its state pool and its filesystem id in the metadata pool, in the object `state_pointer`
of the RADOS namespace `nsrebuild`. Commands without `--state-pool` follow that record. After `ceph fs new --force --recover`, new
jobs continue the old numbering and take over the old jobs' [evidence](../docs/job-replacement.md). If the record is lost,
a new job is refused while another pool that nsrebuild has created has an unfinished repair. If the interlock is still set, `recover` and
`plan` also search every other pool that they may read, under the filesystem ids up to 256, and restore the record.

Filesystems can exchange ids when the monitor store is rebuilt. A command refuses a job that has a metadata pool
that is another filesystem's, or whose metadata pool and first data pool are both unknown to the selected one. An agent does not serve such a job.

| The record | When |
|---|---|
| Moves to another state pool | A job there writes. Of two such jobs, only one can |
| Is removed | No job has left a write after `undo` or a rollback, or `cleanup` deletes the last job |
| Is ignored by a new job | The last job has finished, and its pool is not the selected one |
| Is ignored | The last job has finished, and the selected pool has a later one |
| Is ignored | Its pool has been deleted, or the selected pool has a job that has not ended. That job still cannot write |

`--restart` with another `--state-pool` also retires a job in the default pool that has not written. A new job takes over the
ambiguous clients of the same incident's jobs in the default pool and in the pools that nsrebuild has created, if its key may read them.
