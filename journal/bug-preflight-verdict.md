# `preflight` exited with 0 where `recover` could not start

**Found by** a tester, a model, with `test_operator_preflight_verdict.py`.

**Cause.** It inspected the cluster, but ran none of the checks of earlier jobs, and did not ask whether the key may create the state pool. An unreadable backup pool made it fail instead.

**Fix.** `inspect_job_start` calls the functions of `start_job` that refuse, without the steps that restore or replace a job. `preflight` takes the options of `plan`. Both commands probe `osd pool create` with an
invalid pool type. The backups are optional.

**Still open:** a `mon_max_pg_per_osd` that leaves no PG for the state pool. The monitors check that limit only as part of a creation, so no probe is safe. Repeating their
arithmetic needs their running configuration, which the operator's key may not read, and a wrong copy would refuse a recovery that can start.

**Tests.** `test_preflight_verdict.py` and `test_mixed_releases.py`.
