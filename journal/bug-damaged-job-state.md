# After damage to the job's state, `--restart` failed with the same error (ENG-5)

**Found by** a model, as tester of the engine.

**Symptom.** With one corrupt key in the object `job` of a half-published job, every command failed, and the filesystem stayed half
published. With the plan's runs lost and another application writing to a data pool, `--restart` advised `--restart`.

**Cause.** Retiring a job is a request of that job, and `--restart` first ran the job's comparison of the pools.

**Fix.** `--restart` first marks a job with corrupt keys as abandoned, so that nothing resumes it, and then discards those keys. A
corrupt control record is rebuilt from the log. A corrupt log is dropped whole, and the job's writes then stay: with a truncated log, the
undo images would read as complete and a rollback would restore only a part. The move log is in other objects, and is the next job's
evidence as usual. The comparison is skipped, or its failure ignored, under `--restart`.

[bug-corrupt-job-parameters.md](bug-corrupt-job-parameters.md) covers the keys `parameters` and `version`.

**Cost.** `--restart` reads the unfinished job's log once more.

**Tests.** `test_state_damage.py`, `ReplacementTest.HalfPublishedJobIsReplacedWithoutLossWhicheverKeyIsCorrupt`.
