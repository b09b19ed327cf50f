# Ctrl-C in `recover 2>&1 | tee log` did not pause the job

**Found by** a tester, a model, with `test_operator_interrupt_in_pipeline.py`. The prompt returned with no message, and the agents went on to reopen the filesystem.

**Cause.** The signal also ends `tee`. The next line of progress raised SIGPIPE before the command had paused its request. Under `timeout`, which sends SIGTERM twice, the second signal did the same.

**Fix.** A command that can be interrupted handles SIGPIPE, and ignores a failed write of its progress. A repeated signal ends it only a second or more after the first.
`status --watch` has no job to pause, and still ends with its reader.

**Cost.** `recover | head` now runs to its end.

**Test.** `test_interrupt_in_pipeline.py`.
