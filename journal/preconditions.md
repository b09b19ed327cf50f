# One precondition check

## Problem

Each command had its own subset of the checks, and each gap lost data on Ceph 16.2.15:

| History | Result |
|---|---|
| Partly publish with `--state-pool spare`, then `recover`; or recreate the MDS map in mid-job | A second job 1 that ignored the moves in transit |
| An MDS serves and is stopped with `down true`; `publish` | The old plan was written. A clean stop leaves `last_failure_osd_epoch` alone |
| `plan`; `osd blocklist clear`; `publish` | The old client could overwrite newer data |
| `plan` and `undo` under an MDS map that lacks a rank | Advice that led to reused inode numbers |

The checks are now rows of one function, selected by what the caller is about to do. The mount and the publisher are in lower
layers, and get it as a callback. [Missing ranks](mds-map-evidence.md) and the [interlock](mds-interlock.md) have their own entries.

## Where to record the unfinished job

| Option | Result |
|---|---|
| The MDS map, or the monitors' `config-key` | Lost with the monitor store, which is the case to cover |
| Application metadata of the metadata pool | Survives in the OSD map, but needs a monitor grant for every writer, and has no compare-and-swap |
| Search all pools | Needs read access to every pool, and an existing state pool may have no tag |
| A table from metadata pool to jobs, in the state pool | Solves only the new id. It also outlives a purge of the metadata pool, and would give a new filesystem the old one's evidence |
| An object in the metadata pool, in its own RADOS namespace | Chosen. Every writer's key covers it, and it lives as long as the objects that it describes |

The first design removed the object when the job finished. Under a recreated MDS map, `status`, `audit` and `cleanup` then lost the
job in the moment it succeeded. So the object names a series of jobs and has no "unfinished" flag; the jobs' own control objects
say that. `undo` removes it if no job has left a write, which keeps `undo` byte-exact. It is written just before the first write and
not with the job, since `plan` and a damaged plan must change nothing.

A lookup that always read the object would make `status` wait for the very PG that it should name. An open job in the selected
pool therefore wins the lookup. That is safe because the check, not the lookup, decides who writes.

## The blocklist

Refusing would only tell the operator to run what the job can run itself, and the operator has already agreed to these entries. So
they are restored. The order matters: restore, then compare the pools. A replacement cannot find the clients again if its
predecessor has emptied the session maps, so the lists of earlier jobs count too, back to one whose repair an MDS has served.

## What failed on the way

- Writing the record changes a PG's version. A kill just after it made the next command compare the pools, which reads the job's
  runs, so `--restart` failed on a job whose runs were lost. Any write by another application could already cause that.
- The first blocklist check of the simulation looked at the job's phase two seconds after the MDS had started, when most jobs are
  finished. Removing the clean-stop rule then failed no seed. With the phase recorded at the write, 9 of 1,000 seeds failed with
  the product: a repair was finished by its replacement, and then served by hand or deleted. That is now a stated limit.
- `cleanup` asks the engine whether a request is live by submitting an empty one. Without the caller's stop signal, a simulated
  process that had crashed retried forever (seed 34).
- With the oracle's excuses narrowed, 10,000 seeds found two more gaps. A refusal named `recover --state-pool` for a partly undone job,
  which was refused in turn. And a job in a new state pool did not restore the blocklist of a complete repair in the old one.
  Both are fixed. Any added read changes every seed's schedule, so a seed number holds for one build only.
