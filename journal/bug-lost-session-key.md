# A session map that had lost one key did not stop the reopening

**Found by** a tester, a model, as a variant of [the reset session map](bug-reset-session-map.md). `recover --yes` exited with 0, and a
suspended client then wrote its cache over newer data.

**Cause.** A session map has no count of its keys, and the journal event with the address had been trimmed. The only trace of the client
is its writable range in the file, which mattered only if the client was connected.

**Fix.** The planner lists the ranges in the newest record of each file that is not deleted. One whose client is not blocklisted stops the job
for the client check if the file may have been open: a journal has it with a range, an open file table lists it, or a rank has no such table.

**Failed attempt.** Any stored range, which [stopped undamaged filesystems](bug-client-check-of-deleted-file.md).

**Wrong guess.** That an eviction leaves a range behind. The MDS cleared it. It stays if the session ends while the file is not cached, as
after `reset session` without the open file table.

**Cost.** A needless stop if such an old range exists and a table is missing, or its file was opened or changed shortly before the failure.
Otherwise, one read of each table object for each client that has left such a range.

**Tests.** `test_lost_session_key.py`, and the case `key` in `test_unnoticed_session_loss.py`.
