# A read raises the mtime of an open sparse file (open)

**Found by** a tester, a model, who tested [a fix](bug-mtime-of-synced-overwrite.md). That fix introduced it.

**Steps.** A new file has data only in object 1, and an explicit mtime. Another client opens it read-write and only reads. After an undamaged
crash, its mtime is the time of the read, without `mtime-uncertain`. An MDS's replay also replaces the mtime.

**Cause.** The client's check of its pool permissions creates an empty object 0. `has_unrecorded_mtime` takes it for a punched hole.

**Not fixed, and no code was tried.** By reading, a hole that this client punches before the first backtrace write leaves the same empty object 0,
mtime and last writer. The rule stays: a backup skips a changed file with an old mtime, but only copies an unchanged one with a new mtime again.

**Test.** `test_mtime_after_permission_check.py`. Its `sparse` case is expected to fail.
