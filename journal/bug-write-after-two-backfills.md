# An outside write goes unnoticed in a PG that has returned to its primary (open)

**Found by** a tester, a model, by reading the fix in `bug-write-after-merge-and-backfill.md`.

**How it shows.** The history is that of that bug, but the PG is backfilled to its recorded primary again before the append. `recover`
publishes the outdated plan.

**Cause.** The append returns the PG to its recorded version. Its primary has not restarted, so `list_changed_pgs`
(`src/scan/pool_state.cc`) omits the PG.

**Not fixed.** No code was tried. The recorded state needs a value that changes whenever the PG moves.

**Test.** `test_write_after_two_backfills.py`.
