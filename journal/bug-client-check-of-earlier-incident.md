# An undone job stops a later recovery for the client check

**Found by** a tester, a model. A job was undone, and the filesystem returned to service with the stock tools. A later `recover
--yes` without damage exited with 5, and called the journal damaged.

**Cause.** A job inherits lost records from every earlier job that has written, back to one that has reopened. An undone job has
restored the records, and an MDS has run since.

**Fix.** A job that has left no writes behind is skipped once an MDS has run since. The same holds for a replaced job that has outlived the
`cleanup` of its finished successor, which failed the runbook's test.

**Test.** `test_client_check_stop.py`.
