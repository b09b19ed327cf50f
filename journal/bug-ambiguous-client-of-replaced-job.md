# A replaced job's ambiguous clients were forgotten

**Found by** a tester, a model. A job had stopped for an ambiguous client, whose monitor session then ended. After `--restart` or
`undo`, the answer `blocklist` missed that client. After `cleanup --job` of a stale repair, or an upgrade, the next job reopened
without asking. Each time the client overwrote newer data.

**Cause.** A job inherited only the fact that records were lost, and only from a job with writes. `cleanup` deleted a stale repair as
finished, although it had reset the journals and was the last record of their loss. Earlier formats do not store that fact.

**Fix.** A job inherits the ambiguous clients of every job since the last reopening. `cleanup` refuses a stale repair that no MDS
has served. A complete repair of an earlier format that stays counts as a loss of records.

**Cost.** The successor of such an earlier repair asks for the client check even if no journal was damaged.

**Tests.** `test_ambiguous_client_of_replaced_job.py`, `test_successor_of_a_kept_repair_stops_for_the_client_check`. A first test of the upgrade
used 0.1.0, and passed without the fix: its repair leaves a reset event, which counts as a loss anyway.
