# Scripted faults on real Ceph

`tests/e2e/fault_shim` is preloaded into the processes. It stops one at an exact log line, so each fault occurs in its phase. It cuts one off by
holding its TCP traffic while its clocks run. `tests/run-e2e tests/e2e/test_faults.py tests/e2e/test_job_lifecycle.py -rP` runs them. The times precede the engine of
[failure-at-the-peak.md](failure-at-the-peak.md).

## Each fault in each phase

Ceph 16.2.15 on one host: 3 OSDs, 3 replicas, 1 monitor, 3 agents, 8,000 objects. The fault is injected in each of
the seven phases and lasts until the repair is complete. The `verify` digest, the record counts and the audit log
must equal those of a fault-free run after the process has returned. All 63 cases pass.

| Process | SIGKILL | SIGSTOP | Cut off |
|---|---|---|---|
| Agent | 0.1 to 9.3 s | 0.1 to 7.6 s | 1.7 to 9.1 s |
| Coordinator | 4.5 to 7.6 s | 4.8 to 8.5 s | 4.8 to 7.0 s |
| OSD | -0.5 to 1.4 s | 5.8 to 27.5 s | 5.9 to 31.6 s |

The cells are the seconds added to the run, as the range over the phases: two runs each, on a 32-core virtual machine
with a load average near 100 from other work. The lease and worker timeouts are 5 s. An unresponsive OSD also costs Ceph's
`osd_heartbeat_grace`, which is 4 s in the test and 20 s by default.

With `--fault-objects 100000`, in one run under the same load, killing an agent added -3.1 to 1.1 s and killing the
coordinator 0.4 to 5.9 s. The negative figures show the noise in the fault-free run, about 3 s.

## Other faults

| Fault | Result |
|---|---|
| Every process killed, in each phase | The repeated command resumes the job and gives the fault-free result |
| Publisher paused between its last check and its writes; woken after the MDS has removed the tree | No object changes; it was never blocklisted |
| The same, woken after `undo` | No object changes |
| PGs of all pools split, and primaries move, during the scan | The fault-free result |
| Inactive PGs | `status` names one; the job waits, and then gives the fault-free result |
| MDS started during scan, plan, publish or reopen | Exit 3; the next `recover` starts a new job, and the scrub is clean |
| MDS started and stopped between `plan` and `publish` | Exit 3, nothing written |
| Dirfrags lost between `plan` and `publish` | Exit 3; `recover` plans again |
| All shuffle runs deleted or corrupted | Recomputed |
| Plan, audit and undo runs deleted or corrupted | Exit 1, nothing written; `--restart` recovers |
| State pool over its quota during scan or publish | Exit 5 with the cause; resumes once the quota is raised |
| SIGINT | Exit 5; the agents stop too |
| Two operators at once | One job; both exit 0 |
| `recover` killed while it waits for MDS daemons | The repeated command finishes the job |
| `undo` killed | The repeated command restores both pools byte for byte |

## On separate machines

Ceph 16.2.15 on 19 one-core virtual machines: 3 monitors, 15 hosts with an OSD and an agent, and the operator's host.
The pools have 3 replicas and 100,000 objects. Two hosts' clocks are an hour ahead and an hour behind, and in most
trials the operator's host has 40 ms of added delay. `bench/hosts/fault_trial.py` holds the coordinator for 3 s at the
start of a phase, while the faults are injected. It then verifies the result, undoes it and verifies again.

| Faults, all at once | Phases | Wall time |
|---|---|---|
| None | | 6.5 s |
| The coordinator, a monitor and an OSD host are cut off for 24 to 30 s; a disk is limited to 40 IOPS | all but publish | 33 to 49 s |
| Power loss on one host, a one-way partition, and a host destroyed for good | all seven | 42 to 55 s |

Each trial ran once. All exited with 0 and gave the fault-free digest and counts, and the original digest after `undo`.
The first row of faults missed its phase in two further trials, which also passed; one of them was for publish.
The [promise check](promise-check.md) injects these faults at random times, with clients running.
