# A spliced journal counts as complete

**Found by** a tester, a model. After `cephfs-journal-tool event splice` had erased a session event, `recover --yes` exited with 0, and
the suspended client then wrote its cache over newer data. Erased updates, such as a `chmod 600`, revert without `journal-damaged`.

**Cause.** The tool replaces what it erases with a `NOOP` event, which the client survey and the scan read as an intact entry.

**Fix.** Every reopening now needs the [client check](client-check.md). The scan takes a `NOOP` event for a lost range, so the journal is reported as `journal-damaged` and is not complete.

**Cost.** The rules for a journal loss also run if the erased events were harmless.

**Test.** `test_erased_update_is_reported[splice]`.
