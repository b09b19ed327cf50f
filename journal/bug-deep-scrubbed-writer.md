# After a deep scrub, a client's backtrace counted as an MDS's

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it showed.** After a deep scrub, a backtrace that a client had written in another data pool moved an intact directory into that client's.

**Cause.** The scrub makes an OSD the last writer, and `OriginReader` took every daemon for an MDS.

**Fix.** Such an object's writer is unknown, so its backtrace gets the trust of a client's.

The other rules that use the last writer have [their own entry](bug-deep-scrubbed-append.md).

**Cost.** If only such a scrubbed object records a true move of an intact directory, the directory stays, with `descendant-override`.

**Tests.** The `scrubbed` case of `test_backtrace_of_a_client_moves_no_directory` failed before. In `test_secondary_pool_claims.py`, the
backtrace of an MDS must still count.
