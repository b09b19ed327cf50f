# The journal scan wrote its records in hash order

**Found by** a model, in local runs of the unit test `SimulationTest.SeedDeterminesTheSequence`
(`tests/unit/engine/simulation_test.cc`).

**Symptom.** Two runs of seed 5 had different schedule digests, in 5 of 10 test processes.

**Cause.** `MetablobExtractor::write_deferred_records` iterated over two `absl::flat_hash_map`s, whose order differs
between instances. The same records thus reached the task's output in another order, which can change the runs that
it spills. Each run draws its id from the simulator's generator, so all later latencies differed. The iteration is
not new: other changes moved seed 5 to a case in which the order matters. A trace of every scheduled fiber located
the first difference, which was in the number of draws between two reads of the system scan.

**Fix.** The entries of both maps are written in key order.

**Wrong guesses.** The mount's write-back timer and the PG statistics were suspected, because the failure appeared
when both were merged. The schedules diverge before any mount starts.

**Cost.** One sort of pointers per 2 MiB of journal entries, not measured. The lookups per event remain hashed.

**Test.** The existing test, unchanged.
