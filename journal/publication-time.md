# The time of the publication

**Problem.** On [496 hosts](thousand-hosts.md), `publish` and `reopen` took 77 s, and the hosts were 40% idle in the three write stages. On 64 real hosts with the same load
they took 49 s of 148: 34.6 s in those stages, 3.7 s before them, 4.8 s between them, and 6.3 s after them, of which 2.3 s read the versions of the objects just written.

## What a write costs

Measured on Ceph 16.2.15, with 2 OSDs on tmpfs, 2 replicas and a loaded 32-core machine: CPU ms of the OSDs per copy of a write of two omap values, in three rounds of 3,000.

| Writes in flight | 2 | 6 | 16 | 40 | 80 | 160 | 512 |
|---|---|---|---|---|---|---|---|
| Lowest; highest | 0.29; 0.35 | 0.24; 0.25 | 0.17; 0.20 | 0.13; 0.15 | 0.11; 0.16 | 0.11; 0.12 | 0.08; 0.12 |

With 80 in flight, a write with two more sub-operations cost 0.11 to 0.14 ms, and one with no contents 0.09 to 0.13. So the guards and the header cost nothing measurable,
and they stay. Only the number of writes and the depth of the queue matter. The windows had fallen to 2.

## The changes

Simulated figures are single runs of `simulate-hosts --hosts 124 --objects 50000000 --scale 64 --pgs-per-osd 16 --slow-host-share 0.02`. Its slowest host bounds every write stage.
Its scaled batches are short, so it has always had one per task, and cannot judge the rules for long ones.

| Change | Gain by itself |
|---|---|
| A long batch writes to three acting sets of an OSD at a time, each with a third of its window and at least 16 | Not measured by itself. On 64 real hosts, no limit at all gave 31.0 s of writes instead of 34.6 |
| No copy of an attempt that waits for loaded OSDs within 60 s | Simulated, with 4 threads: 9,500 remote operations in the two passes instead of 51,000 |
| One task per host, which is one batch with one registration | Counted for 5,700 changes: 3 round trips to other hosts in the first pass and 5 in the second, instead of 12 times up to 9 in each |
| The first write to a dirfrag that loses and gains an inode needs no read | Counted: one read of two, for 4% of the objects |
| The statistics run beside the commits and the check of the peered PGs, and their input is merged beside the passes | On 64 real hosts: 4.8 s between the write stages became 0 |
| An offline repair records the versions that its writes returned | On 64 real hosts: 0.4 s instead of 2.3. Simulated: 600 operations instead of 1.15 million |
| The first pass writes every change that inserts no primary dentry | Nothing without a fault. Simulated: it has 57% of the two passes' operations instead of 32%. For backtraces it [was undone](bug-backtrace-before-dentry.md) |
| The manager's restart shares a Paxos round with the release of the ranks | At most one round of 1 s, by reading |

Together, with 2 threads and the second rejected window below, the time from the seal to the end of the repair fell from 79.7 to 65.8 s (simulated).

## What stands in the way

One run on 496 real hosts took 53 s from the seal to the end of an offline repair, where 0.4.0 had taken 77 s and its reads of the versions. The three write stages took 42 s instead of 56.5. The median host
needed 21 s for them, and 90% of the hosts 26 s. The same host was last in each, and all agents waited most for one other. Their OSDs' work cannot move. The hosts were still a quarter idle until 90% were done.
The 18 stages of commits took 10 s, all beside the statistics. Routing and the move log took 5.6 s before the writes, and the tables, logs and versions 5.3 s after them.

Four ranks take 4.0 s from `up:replay` to `up:active` with Ceph's default Paxos timers, measured on one host: a round of 1 s for each state.

## Long batches

A batch of 5,700 writes takes 10 to 20 s, and has no checkpoint. So a host with more than two tasks keeps batches of 512, and two rules keep what those gave:

- The writer repeats its precondition every 4 s, and stops submitting if that fails. It waits for the writes in flight, so an interrupted agent leaves no registration that would get it blocklisted.
- A write without a reply for 20 s is submitted once more. With a heartbeat grace of 30 s, the operations' timeout ended just before the dead OSD was marked down. In the simulation, every host with a replica
  on it then failed its task, and other hosts repeated all of its writes: 140,000 remote operations, and 52 s for the first pass. On real Ceph with an OSD paused for 36 s,
  two long batches now ended without an error, and a batch of 451 writes timed out.

## A dead OSD

In a long batch, an acting set without a reply for 1 s is replaced by the next, so the first pass goes on in all other PGs. The second pass and the statistics still wait until the OSD is marked down. So does a task whose
registration, control object or input is on that OSD, and the second write of a created object. `test_publication_with_paused_osd.py` has the expected failures.

## Rejected

| Option | Why not |
|---|---|
| The statistics in the first pass | A mount reads a directory that has only statistics as it is stored, so it would show a child's repaired counts with the child's old entries. A rollback of the unswitched directories omits them too. With one slow host it saves only a barrier |
| The whole window for each acting set | Built. Writes without a reply for 1 s do not count towards the total, so a whole task was in flight: a median latency of 1.8 s, and 10 s for the slowest 1% (simulated) |
| A share of the window for every acting set, and at least 8 | Built. With unshared windows, a minimum of 2, 4, 8 and 32 gave 60.7, 59.9, 59.0 and 57.5 s (simulated). On 64 real hosts, the kernel and tunnel then used 0.82 times the OSD's CPU time, against 0.58 to 0.66 in three runs that wrote the PGs in turn. The writes took 35.3 s, against 26.0, 31.0 and 34.6. The likely cause is that each message to one of 32 replicas gets a TCP acknowledgement of its own |
| Such windows for every write | They would raise the least load on hard drives from 2 writes per thread to 16 or more. So only batches of over 512 writes have them |
| A middle pass for dirfrags that lose and gain an inode | It saves 3% of the writes, and adds a barrier |
| More in the first pass of `undo` | An interrupted undo of an earlier release has commits of both passes. The publication's first pass has a new name for that reason |
| Routing and the move log before the seal | At most 3 s. The seal would cover their merges, whose damage then ends the job, and a job without a plan could have a move log |

## Wrong guesses

- **"The guards make a write expensive."** An empty write costs as much.
- **"A deep queue halves the time."** It halves the CPU time of an OSD with many cores. With one core it saved a tenth, and the disks still had more than one operation per copy.
  The likely cause is that the committing thread preempts the others for each transaction.
