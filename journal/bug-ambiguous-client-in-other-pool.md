# A job in another state pool forgets the ambiguous clients

**Found by** a reviewer, a model, by reading. A plan listed a client as ambiguous, and the client lost its monitor session. After
`--restart` in another state pool, `--ambiguous-clients blocklist` missed it, and it overwrote newer data.

**Cause.** A job inherited only from its own series. No state pointer names a job that has not written.

**Fix.** It also reads the jobs since which no MDS has run in the default pool and in each pool with nsrebuild's application tag.

**Regression.** A tester found that another filesystem's state pool with inactive PGs delayed `plan` by 30 s without a message. The
default pools of other filesystems are now skipped, and each unreadable pool gets a warning (`test_unreadable_state_pool.py`).

**Second fix.** With only that warning, a job whose key could not read the other pool reopened without the clients listed there. Such a
client now counts as unlisted, so the job stops for the client check and names the pool. It cannot blocklist that client itself.

**Cost.** Each reading of any other such pool that is down takes one operation timeout. A state pool that is down, forbidden or corrupt
makes each job exit with 5 until it has an answer, even if that pool lists no client.

**Tests.** `test_client_stays_ambiguous_in_another_state_pool`, in both directions, and
`test_job_stops_for_the_clients_of_a_plan_that_it_cannot_read`.
