# `preflight` exited with 0 where `recover` could not start

**Found by** a tester, a model, with `test_operator_preflight_verdict.py`.

**Cause.** It inspected the cluster, but ran none of the checks of earlier jobs, and did not ask whether the key may create the state pool. An unreadable backup pool made it fail instead.

**Fix.** `inspect_job_start` calls the functions of `start_job` that refuse, without the steps that restore or replace a job. `preflight` takes the options of `plan`. Both commands probe `osd pool create` with an
invalid pool type. The backups are optional.

**The PG limit.** The monitors check `mon_max_pg_per_osd` only as part of a creation, and the operator's key may not read their configuration. The first guess was that no probe is safe.
But `prepare_new_pool` compares the rule's type with the pool's after the limit. So `preflight` asks for an erasure-coded pool of one PG with the metadata pool's replicated rule, which fails with `ERANGE` at the limit, and else with `EINVAL`.
That PG has the default profile's k + m copies, so the answer can be wrong if the whole cluster is within about two PG copies of the limit. Without a default profile, which the monitors would create, nothing is probed.
It costs `preflight` four monitor commands, and `recover` none.

**Tests.** `test_preflight_verdict.py` and `test_mixed_releases.py`.
