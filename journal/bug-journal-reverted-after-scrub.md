# A revert to a deep scrub's version skips the client check

**Found by** a tester, a model, who tested [the fix for scrubbed journals](bug-deep-scrubbed-journal.md).

**How it shows.** A journal object is deep-scrubbed, records a session, and is reverted. That suspended client overwrites newer data after the recovery.

**Cause.** The reverted object has an OSD as its last writer, so `decode_object_info` takes the prior version, which shows no revert.

**Wrong guess.** That the object could show the revert. A primary that reverts its own copy replaces only the version, so the result equals
that of a later scrub.

**Fix.** No object becomes unfound without peering, and peering raises the `up_thru` of a primary. If a scrub is the last writer of a journal's
newest object, the coordinator reads the OSD map of the object's version. If any `up_thru` there exceeds the epoch of the last write, or the
map is trimmed, the job stops for the client check.

**Rejected.** The interval of the object's own PG is more exact, but only ceph-mgr lists it, and a job needs none. Undoing the earlier fix
would stop every job whose journal was scrubbed.

**Cost.** A needless client check if some PG has peered between a journal's last write and a deep scrub of its newest object. By default,
a scrub writes only to an object that has been idle for two hours.

**Tests.** The `scrubbed` case of `test_journal_reverted_after_scrub.py` failed before. In `test_deep_scrubbed_journal.py`, the job must not stop.

Its `peered-and-scrubbed` case shows the cost, and is expected to fail.
