# The first pass's backtrace sent a live hard link to lost+found

**Found by** a tester, a model, with `test_backtrace_before_dentry.py`. It was a regression of [the faster publication](publication-time.md), and never released.

**How it showed.** A publication that promotes a hard link is killed between its passes, and the job's state is lost, so that its writes stay. The successor removed the link
and put the file in `lost+found/backtrace-untrusted`. On a crash image, the same state gave a false `location-uncertain` and the mode 0600.
In `test_backtrace_before_snapshot_entry.py`, a backtrace to lost+found replaced the only record of a file's name, and a snapshot lost the file.

**Cause.** The first pass wrote every backtrace, and so before the dentry that it describes. A backtrace keeps its object's mtime, so one that names a newer directory looks forged.

**Fix.** Backtraces are written in the second pass again.

**Failed attempt.** `verify_claims` trusted a claim that one of `Resolution::remote_links` confirms. The test still failed, and that would not have removed the false `location-uncertain`.

**Cost.** No further operation, but backtraces wait for a dead OSD that is not yet marked down. The test of that is an expected failure now. The time on many hosts was not measured again.

**Limit.** By reading, a kill inside the second pass can leave the same state, as in release 0.4.0: the two writes have no order.

**Tests.** Those two files, and `LocalRepairTest.FirstPassWritesNoBacktraceAndNoStatistics`.
