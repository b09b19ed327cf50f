# A suspended client overwrites newer data after a journal has returned to earlier contents (open in part)

**Found by** a tester, a model, as a limit of [the client check](bug-unrecorded-clients.md).

**How it shows.** A client mounts, writes into its cache and is suspended. The journal loses that session, and still ends with a whole
entry. `recover --yes` reopens, and the resumed client overwrites what another has written since.

**Cause.** No record has the client's address, and nothing showed that a record was lost.

**Wrong guess.** That RADOS keeps no trace of such a loss. Its own way to an outdated journal is `mark_unfound_lost revert`, which the runbook
names, and which reproduced the overwrite. A reverted object has a newer log version than its user version, which no write leaves.

**Fix, for that history.** Such an object in the live part of a journal counts as lost records, so the job stops for the client check.

**Cost.** No further request. The trimming of a pool snapshot of the metadata pool leaves the same trace, and would cause the question too.

**Open** if the earlier contents return in another way: from a disk that lost confirmed writes, an outdated OSD that is forced to be
authoritative, or a backup. These histories leave the same pools, maps and monitor sessions:

1. A client mounts, writes and is suspended. The monitors restart, and the journal's PG returns to its state before the mount.
2. No client mounts, and the monitors restart.

A stock MDS reopens in both, with the same overwrite.

| Option | Why not |
|---|---|
| Stop for the check in every recovery | `recover --yes` would never reopen, so every script would carry an answer, which also skips the check where a loss is known |
| Stop if a client wrote a journal object last | `undo` and every earlier recovery leave that, and a disk or an OSD does not |
| Fence without an address | The blocklist takes only addresses, and neither a `truncate_seq` nor a snapshot id makes an OSD reject an overwrite |

**Tests.** `test_reverted_journal.py`, and `test_client_of_a_journal_that_looks_complete_overwrites_nothing`, which is expected to fail.
