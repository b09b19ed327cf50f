# Failures while all hosts are busy

**Problem.** On 296 real hosts, 3 killed agents, 3 paused ones, a killed coordinator and a destroyed host added 70 s to a recovery of 98 s.
Only 32 s of that was Ceph's heartbeat grace. The rest followed from the code:

- One thread of the coordinator read the 8 inboxes in turn and then checked the timeouts. One dead OSD suspended failure detection.
- One thread of an agent wrote its heartbeat, read its mailbox and sent its reports. A dead OSD under its mailbox silenced a healthy agent.
- Timeouts followed the heartbeat interval, which grows with the agent count. With 1,000 agents a dead one was noticed after 9 s, and
  copies started after 9, 36 and 144 s.
- A takeover cancelled every attempt.
- One agent's `bad_alloc`, `EPERM` or `EIO` failed the job.

## Messages

| Option | Result |
|---|---|
| Send every message to two objects on disjoint OSDs | Not built. It doubles the coordinator's messages, which bound a barrier, and needs the PG map before an agent can register. |
| Resend each message until it is acknowledged | Not built. Each assignment and each commit would need an answer: twice the messages again. |
| One path at a time, and another on evidence of failure | Chosen. |

An agent has its group's mailbox and its own, and can use any inbox. Two members confirm each broadcast, unless they report anyway within 200 ms.
An agent whose stored heartbeat is 750 ms late, or that is probed twice, moves to the next inbox. The names are not chosen by placement:
an agent loses both mailboxes to one dead host with a probability of about (2/N)², and is then treated as dead.

Each object that can block has a thread of its own, and not a deadline, because registering a watch blocks in librados. That also
registers and removes the 8 watches in parallel, which a short command notices.

## Probes instead of shorter heartbeats

Heartbeats cannot be faster: 333 per second already load the inboxes' hosts. But a stage waits only for its last few workers. So the coordinator
probes a busy worker after 1.2 s of silence once at most an eighth of them are busy, and otherwise only if its heartbeat is late. A probe without
an answer ends like a timeout, so no second state was needed. At most an eighth of the agents can be removed that way, because on the real
network the first packet to an idle peer can take seconds.

The stall timeout was 3 times the mean interval between reports of progress, which is never below the heartbeat interval. It now uses the time for
which an attempt was seen without progress, which is 0 for one that advances between any two reports.

An attempt has up to 128 tasks, and can yield only at a checkpoint, so one blocked write held up all later PGs of its thread. The first idea was that
the coordinator shortens the attempt. But its view is up to a second old, and the worker may have started the next task. So the worker gives the tasks up, and
reports that.

## Adoption

An attempt continues through a change of coordinator within one request, and reports its stage's digest and its ranges. The successor adopts it if
all of its remaining keys are still queued. The predecessor may have logged a commit without confirming it, or the reverse: the first is skipped, and the second is
simply uncovered. Neither needs a new rule, because every commit is still checked against the uncovered keys.

The lease timeout stays at 5 s. 3 s would save 2 s per takeover. But any of 1,000 agents that sees one slow renewal takes over, which moves the coordinator from
the operator's idle host to a busy one for the rest of the job. An agent's poll interval of 5 s could, however, miss the expiry by a few milliseconds and wait 5 s more. It now polls at the expiry.

## A failing agent

The error's type does not tell whose fault it is: `EIO` may be one host's device or an unreadable object, and `EPERM` one key or all. Only another host can tell.

| Option | Why not |
|---|---|
| Count errors per agent | One unreadable object would exclude every agent that tries it. |
| Retry each task N times | A broken agent fails at once, so it is always idle and gets the retries. |
| Suspend the agent until another host has tried the task | Chosen. The agent is blamed only once the failed key is committed. |

The retry goes to an agent that has committed since its last error, or else to the coordinator's own worker, so a rack with a wrong key cannot supply all three failures.
If every host fails, all are suspended after one task each, and the request ends with the first error. A retry takes a thread from a running attempt,
or an unreadable PG would be reported only when an 8-hour scan had ended.

## Processes that work only in part

The mechanisms above treat a worker that reports as healthy. They replaced an engine with later fixes for workers that are not, and five
tests of those failed. Each fix was ported by itself:

| Fault | Earlier engine | Now |
|---|---|---|
| An agent's tasks time out | [Avoided for 60 s](bug-agent-without-monitors.md) | The same. It also covers the coordinator's own worker, which gets every tiny stage |
| An agent's attempts hang | Avoided for 60 s after a copy, if it had no commit in the stage | Avoided after a copy if none of its attempts advances, and only until one advances or all have returned. With one task per host and stage, the old rule would idle each host that had waited for a dead OSD |
| A device reader is slow to start | | Its attempts are copied only after 30 s. Avoiding its host would send every PG of that host through librados |
| The coordinator cannot reach one OSD | [Resigns](bug-partly-cut-off-coordinator.md) when a poll of the inboxes times out | Resigns when any one inbox or a mailbox write times out. Requiring all 8 inboxes was wrong: the agents behind the others looked dead, and the coordinator ran their tasks itself |
| Many agents are broken | [Only hosts with a commit count](bug-broken-agent.md) against a task | The same. The first three failures had ended the request, and a broken agent is usable again as soon as its last task has been committed elsewhere |
| Crashed agents leave heartbeats | [The peak of live workers](bug-crashed-agents-lengthen-timeouts.md) sets the interval | The same. Probes had hidden the fault from the old test, whose agent is busy |
| An inbox has a report of 0.3.0 | | Only its build id is decoded. The rest has another layout, and failed every poll of that inbox |

`partial_failure_test.cc` has the new cases.

## Results

Each mechanism by itself, in virtual time (`control_plane_test.cc`, which was also run on d4d691b):

| Fault | Before | The test's limit now |
|---|---|---|
| One dead inbox, during 40 stages of 0.1 s on 100 agents | 134 s | 10 s |
| A sixteenth of the agents' mailboxes dead, likewise | 131 s | 10 s |
| 20 of 1,000 agents killed in a stage of 1 s | 12.2 s | 5 s |
| An attempt and its first copy block, among 1,000 agents | 52 s | 15 s |
| The coordinator of 1,000 agents is killed in a stage of 20 s | 34.4 s | 21 s |

On real Ceph with 3 agents, a killed, paused or cut-off agent added 1.9 to 3.9 s, where it had added up to 9.3 s.

Simulated on 296 hosts, once each: 3 agents killed, 3 paused, the coordinator killed twice, and one host destroyed. The target is 45 s more. Every run passed the ground-truth check.

| State of the other stages | The host dies in | Without faults | With faults | Added |
|---|---|---|---|---|
| Before the grid and local repairs | `resolve_name_conflicts` | 100.3 | 156.6 | 56.4 |
| With the grid | `write_objects` | 70.3 | 122.0 | 51.7 |
| With local repairs too | `write_objects`, near its start | 52.0 | 91.0 | 39.0 |
| With the planner's branches too | `write_objects`, in its middle | 44.8 | 93.8 | 49.0 |
| The same | the stage before publication | 44.8 | 96.4 | 51.6 |

**The target is missed by up to 7 s.** In the fourth row the dead host costs 29 s, the first takeover together with two lost agents 8 s, and the
second takeover and the other agents 12 s. A takeover is nearly free only inside a long stage, and most stages are now shorter than the lease timeout. That timeout is what is left to cut.

## A dead OSD during publication

Each batch of writes registers in a random one of 64 objects, so a dead OSD can block hosts whose own PGs are healthy. Giving each process one fixed
object was built, and gained nothing. Simulated on 31 hosts with 6.2 million objects and a grace of 30 s, where a host dies 0.4 s into `write_objects`:

| Seconds of that stage | No fault | Host 3 | Host 7 | Host 20 | Host 25 |
|---|---|---|---|---|---|
| A random object, which stays | 8.9 | 36.4 | 37.3 | 36.5 | 37.1 |
| One object per process | 8.8 | 36.6 | 37.6 | 36.6 | 37.8 |

The stage cannot end before the OSD is marked down, so any order of the work can save at most 7 s here. The likely cause of that rest is that a task
writes its PGs in turn, and waits at the first one with a replica on the dead OSD. Hedging the registration was rejected on paper: the entry that loses
may still be stored, and would get a healthy agent blocklisted.

**So repairs in healthy PGs did wait for a dead OSD,** and [those after the first pass still do](publication-time.md#a-dead-osd). Measured on real Ceph 16 with 8 OSDs, 2 replicas, 32 PGs, 40,000 objects and one process of 2 threads. One OSD was paused under `nodown` for 15 s,
and the writes were counted by the versions of the PGs that it does not hold.

| Paused at the first log line of | OSD | Writes during the pause | Writes until the repair's end |
|---|---|---|---|
| `remove_former_primaries.write_objects` | 1 | 0 | 718 |
| The same | 3 | 215 | 795 |
| `write_objects` | 2 | 3 | 553 |
| The same | 4 | 0 | 299 |

| What waits, by the code | Why it stays |
|---|---|
| No dentry is inserted until all former primary dentries are removed | An MDS that starts in between must find no inode with two primary dentries |
| No directory is committed until all are written | A mount must not see half of a move |
| Each batch registers its writer and reads the control object, which may be on that OSD | That is the guard against a writer that wakes late |
| A thread ends its batch before it starts the next | It could go on with other PGs, but only up to the first of the waits above |

Only an order for each move, instead of these barriers, would remove the wait. It was not built: the job still could not end before the OSD is marked down, so it would save at most the duration of the writes.

`test_publication_with_paused_osd.py` is the expected failure. It pauses the OSD before the first repair, and none of 66 objects in healthy PGs was written in 20 s. Without the pause, it passes.

## Wrong guesses

- **"A worker that reports is reachable."** Its reports ended each probe before the second mailbox was tried, although they did not acknowledge its assignment.
  One task then waited 28 s for the dead OSD under its mailbox. The first tests missed it because their stages used only broadcasts.
- **"Only logged stages can be adopted."** The tasks of every log compaction had the digest 0, so a successor adopted its predecessor's for other groups, and the result was wrong.
  The check of the long scan's result caught it. A compaction's digest is now random.
- **"Only a lost lease ends a coordinator's effects."** Seed 4753 paused one just before it advanced the phase, which the lease does not guard. It did so after its successor had read
  the phase, and the successor refused to go on. The driver now starts again if the phase has changed.

## Every response and timeout

- **Two paths for each message.** An assignment arrives through the mailbox of an agent's group or through its own, and
  a report through any of 8 inboxes. If the OSD of one is dead, another is used after about 1 s.

| Event | Response |
|---|---|
| An agent crashes or pauses | It is probed after 1.2 s of silence, and loses its ranges 1.5 s later. While over an eighth of the agents are busy, the probe waits one more heartbeat. An idle agent times out after 5 s. |
| An attempt makes no progress | An idle thread runs a copy after 3 s, or after 3 times the other attempts' mean progress interval; after 30 s if it reads devices. At most 4 plus 5% of the attempts have a copy, and one per scanned host. If its whole agent is stalled, other hosts are preferred until it advances, for up to 60 s. |
| A thread is idle, or an agent joins | The attempt with the most remaining time commits, and its remaining range is split. At most twice an average host's share of the threads scan one host. |
| The coordinator crashes or pauses | An agent takes over after 5 s, or after 15 s if its own tasks are failing. Running attempts continue, and it adopts them. |
| An operation of the coordinator times out, as when it is cut off from the monitors or from one OSD | It gives up its lease if the job has other processes, and takes it again only after 20 s. |
| Every process crashes | Restarted agents, or the repeated command, resume from the commits. |
| SIGINT to the command | The job pauses on all hosts, with exit code 5. Repeating the command resumes it. |
| An operation of a task times out | The task runs again from its last commit, alone and on any host. Other hosts are preferred for 60 s, or until this one commits. `status` shows the error. |
| A task fails with an error that may be its host's, such as `EPERM`, `EIO` or a lack of memory | The host gets no task until another has tried that one. After 3 errors in a row that other hosts did not get, it is excluded until it restarts or the coordinator changes, and `status` names it and its error. The request fails if no host is left, or if 2 more hosts that had completed other tasks fail too. |
| A process resumes after its job was deleted | It removes the objects that it has created since. |
| An object is unfound | The job waits. It continues within one operation timeout of `mark_unfound_lost`. Without ceph-mgr it finds them by a stat of [every data object](../docs/publication.md#outside-writes). If `ceph health detail` omits PGs with unfound objects, the job asks ceph-mgr, which needs the capability `mgr 'allow r'`. |
| More than 333 live agents | Heartbeats slow down from 1 s to 3 ms per agent. With 1,000 agents, an idle one times out after 9 s. |
| The OSDs are overloaded | The lease, worker and probe timeouts grow by 4 times the observed read latency. |
| Notifications are lost | The same messages arrive through polled objects, a few seconds later. |
| A run is missing or corrupt | The commit that holds it is revoked, and only its key ranges run again. |
| A sealed run or the job's log is damaged | The command fails with exit code 1, and names the object or key. |
| The job counter is lost or damaged | Every command searches for the newest job. `plan` and `recover` rewrite the counter, also if RADOS has reverted it. An earlier release's counter has no copy, so it is compared with the search unless it names an unfinished job. |
| The job's control record is corrupt | `plan` and `recover` treat the object as lost. Other commands name a corrupt control record and exit with code 1. |
| A pool of the filesystem is full or at its quota | None: repairs are exempt, as the MDS is. |
| The state pool is full | The command exits with code 5. Agents continue when there is space, unless the pause could be stored. |
| An OSD refuses a write as too large | The command exits with code 1, and resumes once `osd_max_write_size` is raised. A change to a dirfrag needs up to 9 MiB. |
| A process is blocklisted | An agent reconnects as a new client instance, and a command exits. The others continue. |
| An agent has another build | It gets no tasks and never coordinates. The coordinator logs its host. |
| Two operators start a command | They share one job. A different command is refused while the first has a live coordinator. |

A failure loses the work since a thread's last commit. Threads commit every 7 s. With over 233 threads, that interval grows with
the stage's age, up to 30 ms per thread. A task that never reaches a checkpoint, such as reading one journal, restarts from its beginning.
