# A spliced journal counts as complete (open)

**Found by** a tester, a model. After `cephfs-journal-tool event splice` had erased a session event, `recover --yes` exited with 0, and
the suspended client then wrote its cache over newer data. Erased updates, such as a `chmod 600`, revert without `journal-damaged`.

**Cause.** The tool replaces what it erases with a `NOOP` event, which the client survey and the scan read as an intact entry.

**Not fixed.**

**Test.** `test_unnoticed_session_loss.py`, expected to fail.
