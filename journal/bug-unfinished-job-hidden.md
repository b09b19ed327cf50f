# Another state pool or a recreated MDS map hid a half-published job (I2)

**Found by** a model, in field trials of 0.2.0.

**Symptom.** After a partial publication with `--state-pool spare`, or with the MDS map recreated in mid-job, `recover` made a
second job 1. Inodes in transit lost their attributes, and removed files returned.

**Cause.** Jobs were found by pool name and filesystem id. More generally, each command had its own subset of the checks; they are
now rows of `require_preconditions`, selected by what the caller is about to do.

**Fix.** `job::StatePointer` records the series of jobs before the first write.

| Where to record it | Result |
|---|---|
| The MDS map, or the monitors' `config-key` | Lost with the monitor store, which is the case to cover |
| Application metadata of the metadata pool | Needs a monitor grant for every writer, and has no compare-and-swap |
| Search all pools | Needs read access to every pool |
| An object in the metadata pool, in its own RADOS namespace | Chosen. Every writer's key covers it, and it lives as long as the objects that it describes |

**Failed attempts.** The first design removed the object when the job finished. Under a recreated MDS map, `status`, `audit` and
`cleanup` then lost the job in the moment it succeeded. A lookup that always read the object made `status` wait for the very PG that
it should name, so an open job in the selected pool wins the lookup; the check, not the lookup, decides who writes.

A tester then found that the pointer of a finished job sent the next incident's job into that pool, where the runbook's keys and the agents
had no access. The pointer now has a flag `is_finished`, with which a new job neither follows it nor reads its pool.

**Cost.** One object in the metadata pool until `undo` or the last `cleanup`.

**Tests.** `precondition_test.cc`, `test_recover_finds_the_job_that_holds_half_done_moves`.
