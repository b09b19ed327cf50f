# A filesystem's own journal was refused as another filesystem's

**Found by** a tester, a model, with `test_own_journal_with_detached_pool.py`. It was a regression of [a fix](bug-journal-of-other-filesystem.md), and never released.

**How it showed.** All files are in a second data pool, which the MDS map lacks after `fs new --recover`. A client has set a btime, or the operator has run
`cephfs-data-scan init --force-init`. The refusal told the operator to reset an intact journal.

**Cause.** A pool that the MDS map lacks counted as another filesystem's.

**Fix.** Such a pool counts as the filesystem's own unless another existing filesystem has it. The refusal that names `fs add_data_pool` then follows.

**Cost.** The journal of a removed filesystem whose data pool still exists is not recognized as foreign.

**Tests.** That file. `test_journal_of_other_filesystem.py` must still get its refusal.
