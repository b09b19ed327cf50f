# A deep scrub hides a forged backtrace and a write after the plan (open)

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it shows.** After a deep scrub, a backtrace that a client wrote in another data pool moves an intact directory into that client's.
And `publish` accepts a plan although a data object has grown since, so the file lacks the new bytes.

**Cause.** The scrub makes an OSD the last writer, which `OriginReader` takes for an MDS. It also raises the log version, and
`is_written_since` then returns false.

**Fix.** None yet.

**Tests.** `test_deep_scrubbed_writer.py`. Its `scrubbed` cases are expected to fail. They were run only on Ceph 16.
