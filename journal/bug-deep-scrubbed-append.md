# A deep scrub hides an append whose size update is lost (open)

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it shows.** A journal reset discards the size update of an append in object 0, an MDS serves, and the object is deep-scrubbed.
`recover` keeps the old size and reports `data-unreferenced`. Without the scrub it restores the append.

**Cause.** The scrub makes an OSD the last writer. `is_written_after_record` takes every daemon for an MDS that wrote a backtrace.

**Fix.** None yet.

**Test.** `test_deep_scrubbed_append.py`. Its `scrubbed` case is expected to fail.
