# The successor of a stale job dropped `--infer-owners`

**Found by** a tester, a model. After `plan --infer-owners` and one late write of a client, `recover --yes` gave the files to root.

**Cause.** An omitted option keeps its value on resuming, but the same command created a job with the defaults if the old one was stale.

**Fix.** The successor keeps the options. `--restart` does not, because it is the way to drop one. Neither does a job after an MDS
has run, which belongs to another incident.

**Test.** `test_stale_job_successor.py`.
