# What the faults cost apart from the scan

**Problem.** The brief's faults may add 60 s, of which Ceph's heartbeat grace takes 30. With a dead agent's PGs [scanned from replicas](replica-scan.md), three other costs remained.
Simulated figures are from `simulate-hosts --hosts 124 --pgs-per-osd 16 --objects 50000000 --scale 64 --seed 7301 --no-object-class --check`, one run each.

## Agents that were avoided for 60 s

On 64 real hosts, a host was lost when the publication began. `write_objects` then ran on 54 of the 61 live agents, and `compare_objects` read 3.4 million objects through librados for 123 s.
An operation times out after 30 s, just before the monitors mark its OSD down. The scheduler [takes a timeout for the worker's fault](bug-agent-without-monitors.md), and gave those agents no task, so they could not clear themselves.
That cause is from reading the code: the run did not record which agents were avoided.

| Option | Outcome |
|---|---|
| Forgive timeouts when the OSD map changes | The engine does not know the OSD map, and a host that is cut off sees changes too |
| Forgive them if several workers have one | A rack without monitors has that pattern too |
| **Avoid a worker for 1 s if it has committed since its last timeout, and otherwise for 60 s** | Chosen. The retry still goes elsewhere. A worker that breaks during a job costs one more timeout |

Tests: `AgentTimeoutTest`.

## A dead agent in a short stage

Most of the planner's stages and merges take under a second, but a dead or paused agent was noticed only after 2.7 s: 1.2 s of silence and 1.5 s for a probe. The trial has ten such faults.

| Option | Outcome |
|---|---|
| Shorter timeouts | Rejected. A worker that counts as dead changes the grid, and loses its devices. The slowest 1% of requests on real hosts take up to 1.3 s |
| Copy every stage's last tasks at once | Rejected. A healthy stage would repeat its largest tasks, which read from every peer |
| **Ping the last workers after 300 ms, and copy their attempts if no report comes within 400 ms** | Chosen. A wrong guess costs one copy, and the first commit still wins |

It applies only to stages on the grid, and to at most a 32nd of the workers. A copy of a task that reads devices or writes repairs would be slower on another host.

With `--agent-faults-at 20 23 26 30 34 45 60 --kill-agents 4 --pause-agents 3`, the faults added 21.1 s to 83.0 s before, and add 12.7 s to 81.4 s now. The second pair
also has a faster planner, so its faults hit other stages.

Test: `ControlPlaneTest.ShortStagesOnTheGridDoNotWaitUntilADeadAgentTimesOut`.

## A takeover

A successor cancelled every attempt that it had not adopted 500 ms after its first stage began. The driver now has branches that start beside the scan, and the scan's own branch first maps the PGs of every pool.
So a successor could cancel the whole scan, including the attempts that had ended meanwhile. The limit is now 5 s. An attempt that has ended no longer counts as a busy thread, so
the longer limit holds up only a thread that still runs a stage which the successor does not resume.

A takeover still costs its 5 s of lease timeout: 7 and 5 s on 64 real hosts, and 12 s for both in the simulation. [That timeout stays](failure-at-the-peak.md#adoption).

Test: `ControlPlaneTest.SuccessorAdoptsTheAttemptsOfABranchThatReachesItsStageLate`.
