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
