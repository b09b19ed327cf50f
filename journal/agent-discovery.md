# How an idle agent finds a job

## Problem

Until a job existed, an agent ran `fs dump` and `osd pool ls detail` every 500 ms, and its verification thread ran
one more command every 2 s. That is 4,500 monitor commands per second from 1,000 agents, by arithmetic; it was found
by reading the code, and not measured. The difficulty is that the state pool, where something could be watched, does
not exist before the first job.

## Options

| Option | Outcome |
|---|---|
| The agent creates the state pool | Rejected. Starting an agent would change the cluster, and every storage server would need a key that creates pools. |
| Watch an object of the metadata pool | Rejected. A watch writes the object's metadata, and the object may be the damaged one. |
| Subscribe to the cluster log | Rejected. Every agent would get every log message, and only the C API has the call. |
| `pool_lookup` until the pool exists, then a watch | Chosen. On a miss, librados only asks a monitor for the latest map's number. |

The lookup runs every 2 ms per OSD, between 0.25 and 2 s, so 1,000 agents on 1,000 OSDs send 500 per second. The
watchers are spread over 32 objects, because each new watch rewrites its object's whole list of watchers. A read of
the job counter every 5 s covers a lost notification. Two monitor commands per minute cover a filesystem that is
created again under its name. `verify` uses the same notification.

## Measured

Real Ceph 16.2.15 with one monitor and 4 OSDs, and 100 agents, on one 32-core host with a load average of 95.

| State | Monitor CPU, % of a core, over 15 s |
|---|---|
| No agents | 0.7 |
| No state pool: 400 lookups per second | 12.1 |
| With the state pool | 1.6 |

From the command's "Job N" line to each agent's "serving job N", in three jobs, the first of which created the pool:
medians 0.13, 0.11 and 0.13 s, maxima 0.27, 0.27 and 0.24 s.

A wrong guess: a lookup was expected to cost the monitor about 50 µs. It cost 285 µs on that host.

## How `preflight` finds the agents

It must change nothing, and before the first job or backup no pool exists in which an agent could register.

| Option | Outcome |
|---|---|
| Create the state pool, and run a job of one task per host | Rejected: it changes the cluster. It is the only option that would time a real device scan |
| librados' service map | Rejected, not built: it needs ceph-mgr, which would get a report from each agent every few seconds for as long as they idle |
| The host name in the monitors' `sessions` | Chosen. It already marked nsrebuild's sessions, and ends with the process |

Ceph cuts that name at its first dot, so the record is in base64. It is fixed when the client connects, and the survey of the OSDs needs the cluster's id, so an agent
connects twice at its start. Access that is granted later shows only after a restart, although the next job would use it.
