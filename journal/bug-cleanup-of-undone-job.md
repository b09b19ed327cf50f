# `cleanup` deletes the only record of a reverted journal

**Found by** a tester, a model, by reading which evidence a rollback does not restore.

**How it shows.** `mark_unfound_lost revert` has removed a suspended client's session from the journal. After `recover --keep-offline`,
`undo` and `cleanup`, the next job reopens without the client check, and that client overwrites a newer write.

**Cause.** Only the versions of the journal's object show the revert, and `undo` has rewritten that object. The next job would take
over the loss from the undone job, which `prepare_deletion` (`src/recovery/cleanup.cc`) does not refuse.

**Fix.** Before it deletes a job with lost session records, `cleanup` copies that loss and the ambiguous clients into the omap of the job counter,
under the job's failure ids. The next job with such an id takes them over, as from a job that still exists.

**Rejected,** without trying. Refusing the job, because that would also refuse each undone job whose journal is visibly damaged.

**Limit.** The copy is lost with the counter or the state pool, and a job in another state pool does not read it.

**Test.** `test_cleanup_of_undone_job.py`. The control of `test_later_incident_without_damage_needs_no_answer` shows that a later incident ignores the copy.
