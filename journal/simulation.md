# Deterministic simulation

**Problem.** Fault tests on real Ceph try a few instants per minute, and cannot be replayed.

**Choice.** The product takes threads, waits, clocks and randomness from `engine::Runtime`. The simulator implements
it with Boost.Context fibers and virtual time, so the product's code and its real timeouts run unchanged. A seed of a
whole recovery took about 18 ms of CPU. Rewriting the engine as a state machine was rejected, because drivers and
tasks are sequential code. Fibers share the C++ runtime's exception state, so the scheduler swaps it at each switch.

**Defects** are store wrappers in `lab/`; the product has no test switch.

**What it found.** No wrong result in the unmodified product. Under the unguarded lease, two coordinators shared an
epoch, which exposed a worker crash on an order for an unknown attempt, and an uncaught `std::out_of_range` on an
inconsistent log. Both are handled now.

**Sensitivity.** Unguarded publication is hard to hit: a writer must stop between its phase check and its write, and
resume after the MDS has changed that object. It failed 2 of 300 seeds. Making faults 5 times likelier on
version-guarded writes gave 3 of 500, so it did not help measurably. Faults also start after a random number of
operations, since a seed could otherwise use up its faults during the scan.

## Faults and results

Each seed draws one of 8 damaged filesystems of 200 files, 1 or 2 commands, 0 to 4 agents, memory limits from 96 KiB
to 1 GiB, clock offsets and rates, latency, notification loss, and up to 24 faults. A fault may strike before or
after any store or monitor operation, or inside a batch. The faults are: a crash of one or all processes, a pause,
a pause until the MDS is serving, a stalled operation, a lost request or reply, a write that is applied late, a
partition, SIGINT, and a corrupt read of a run. Each seed must show that:

1. the filesystem is first written only after the plan and its audit log are durable;
2. all objects, the audit log, the scan totals and the plan summary equal those of the fault-free run, which is
   itself checked against the generator's ground truth;
3. after a simulated MDS has rewritten the repaired objects, no late write or resumed process changes them.

| Case | Seeds | Failed seeds |
|---|---|---|
| The product, with 104,903 faults in 24.3 million operations | 10,000 | 0 |
| `--defect unguarded-publication`: writes ignore object versions | 500 | 2 |
| `--defect unguarded-lease`: writes ignore the lease | 500 | 14 |
| `--defect double-counting`: a resumed listing repeats an object | 500 | 126 |
| `--defect volatile-audit`: the audit log is acknowledged before it is durable | 500 | 500 |

Before release 0.4.0, seeds 1 to 10,000 of `recovery`, `sequence` and `histogram` passed on 517b5b20 with the change of a8874745. Seed 232 of `operator-sequence` failed there: a link
that had moved to the root became root's, which is the symptom that 8d11e92a fixes. On 79be5261, which has that fix, seeds 1 to 8,000 of that workload passed.

The unit tests run the first 500 seeds of each case except unguarded publication, which few seeds reach. For that defect and for the product,
two directed cases run on each of the 8 filesystems. One freezes the publisher before its first dentry write, until the MDS is serving.
The other applies every write again after the MDS has started, for seeds 0 to 4, of which only 0 is fault-free.
`tests/unit/engine/job_fault_test.cc` scripts single faults,
and shows in virtual time that losing the coordinator, one agent or every process adds less than 15 s. `control_plane_test.cc` and
`partial_failure_test.cc` cover dead inboxes and mailboxes, failing agents, and jobs of 1,000 agents.
