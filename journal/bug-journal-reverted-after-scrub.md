# A revert to a deep scrub's version skips the client check (open)

**Found by** a tester, a model, who tested [the fix for scrubbed journals](bug-deep-scrubbed-journal.md).

**How it shows.** A journal object is deep-scrubbed, records a session, and is reverted. That suspended client overwrites newer data after the recovery.

**Cause.** The reverted object has an OSD as its last writer, so `decode_object_info` takes the prior version, which shows no revert.

**Fix.** None yet.

**Test.** `test_journal_reverted_after_scrub.py`. Its `scrubbed` case is expected to fail. It was run only on Ceph 16.
