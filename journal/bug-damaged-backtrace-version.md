# A backtrace with an implausible version is not rewritten (open for ancestors)

**Found by** a tester, a model, with random bit flips. After the recovery, a scrub reported the file as damaged.

**Cause.** `limit_versions` ignores the claim and sets the backtrace's version to 0. The backtrace still names the right location,
so nothing marks it as stale. A flipped version in an ancestor's entry gives the same scrub error.

**Fix.** An implausible version in the inode's own entry marks the backtrace as corrupt, so it is rewritten.

**Still open.** An ancestor's entry is evidence under the ancestor's key, and the scan keeps one descendant for each such claim.
The scan cannot reject the version by itself: a directory whose stored version is damaged has one as high, and then each recovery
would rewrite every backtrace below it.

**Tests.** `test_damaged_backtrace_version.py`. Its `ancestor` case is expected to fail.
