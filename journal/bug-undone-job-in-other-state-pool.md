# A job in another state pool skips the client check after `undo` (open)

**Found by** a tester, a model, who read the fix in `bug-cleanup-of-undone-job.md`.

**How it shows.** `mark_unfound_lost revert` has removed a suspended client's session from the journal. After `recover --keep-offline`
and `undo`, `recover --state-pool second` reopens without the client check, and that client overwrites a newer write. The undone job
still exists.

**Cause.** `find_former_clients` takes only the ambiguous clients from the jobs in other pools, and not their loss of session records.

**Not fixed.** No code was tried. That visitor could call `note_loss` as `inherit_lost_records` does.

**Test.** `test_undone_job_in_other_state_pool.py`, whose `other-pool` case is expected to fail.
