# A rollback restores a journal that rank 0 cannot replay

**Found by** a tester, a model, by reading the fix in `bug-undo-after-clean-stop.md`.

**How it shows.** After `down true` and `recover --keep-offline`, the interlock stops a start of rank 0. `plan --restart` and `undo` then
succeed. After the commands that `undo` prints, the MDS finds no subtrees and marks rank 0 damaged. The same happens if that start falls
between a killed `undo` and its repetition.

**Cause.** `require_usable_prior_journal` (`src/recovery/undo.cc`) runs only when an `undo` begins to revert a job's own writes. Neither
`retire_abandoned_job` nor `require_usable_without_repair` has the condition.

**Fix.** Before `undo` advises a start, it reads the journal of rank 0. If that is empty and the rank is not stopped, it says "Start no MDS"
and names `recover`. That needs no earlier job's state. The rollback stays, because the new job resets the journal again.

**Cost.** Two reads in `undo`.

**Tests.** `test_rollback_after_clean_stop.py`. The resumed `undo` has no test of its own.
