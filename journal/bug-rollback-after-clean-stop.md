# A rollback restores a journal that rank 0 cannot replay (open)

**Found by** a tester, a model, by reading the fix in `bug-undo-after-clean-stop.md`.

**How it shows.** After `down true` and `recover --keep-offline`, the interlock stops a start of rank 0. `plan --restart` and `undo` then
succeed. After the commands that `undo` prints, the MDS finds no subtrees and marks rank 0 damaged. The same happens if that start falls
between a killed `undo` and its repetition.

**Cause.** `require_usable_prior_journal` (`src/recovery/undo.cc`) runs only when an `undo` begins to revert a job's own writes. Neither
`retire_abandoned_job` nor `require_usable_without_repair` has the condition.

**Not fixed, and not yet tried.**

**Test.** `test_rollback_after_clean_stop.py`, which is expected to fail except for its control.
