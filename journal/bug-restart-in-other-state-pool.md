# `--restart` in another state pool leaves the old plan in charge

**Found by** a tester, a model, who ran the commands that messages print. After `plan --infer-owners` and
`plan --restart --state-pool spare`, the advised `publish` published the first plan, with its inferred owners. After
`recover --restart --state-pool spare`, `status` and `report` showed the first plan, which was never published.

**Cause.** `start_job` replaces only a job of the selected pool, and a job that has not written has no state pointer.
`JobCounter::find` prefers an open job in the default pool even if it is stale. `describe_next_step` and the advice of
`cleanup` omit `--state-pool`.

**Fix.** `--restart` retires a job in the default pool that has not written, and [advised commands](bug-advised-commands.md) have `--state-pool`.

**Cost.** If the default pool does not answer, `--restart` waits for one timeout, warns and continues.

**Limit.** Such a job in a third pool stays. Only a command that names that pool finds it.

**Tests.** `test_restart_in_other_state_pool.py`.
