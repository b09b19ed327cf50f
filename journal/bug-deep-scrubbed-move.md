# After a deep scrub, a moved file of a further pool goes to lost+found (open)

**Found by** a tester, a model, who tried an MDS's backtraces against [a fix](bug-deep-scrubbed-writer.md). That fix introduced it.

**How it shows.** A file of a further data pool is moved to a directory of the first, and a deep scrub stores its digest. After a rollback of the
metadata pool, it is in `lost+found/backtrace-untrusted`, with its attributes and data.

**Cause.** The scrub hides that an MDS was the last writer, so `verify_contenders` evicts the file from its newest claim.

**Fix.** None yet.

**Test.** `test_deep_scrubbed_move.py`. Its `scrubbed` case is expected to fail.
