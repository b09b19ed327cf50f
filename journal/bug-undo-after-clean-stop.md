# `undo` left a cleanly stopped filesystem unable to start

**Found by** a tester, a model, who killed [the reopening of a stopped rank](bug-failover-after-clean-stop.md). Before that fix, it took an operator's
`down false` during the job.

**How it showed.** `undo` succeeded. After its commands, the MDS found no subtrees and marked rank 0 damaged.

**Cause.** Rank 0 had left the state `stopped`, which no command reverts. So it replayed the empty journal that `undo` had restored.

**Fix.** `undo` refuses in that state, changes nothing, and names `recover`.

**Cost.** Such a job can only be finished.

**Test.** `test_undo_after_clean_stop.py`.
