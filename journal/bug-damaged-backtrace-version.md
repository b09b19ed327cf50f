# A backtrace with an implausible version is not rewritten

**Found by** a tester, a model, with random bit flips. After the recovery, a scrub reported the file as damaged.

**Cause.** `limit_versions` ignores the claim and sets the backtrace's version to 0. The backtrace still names the right location,
so nothing marks it as stale. A flipped version in an ancestor's entry gives the same scrub error.

**Fix.** An implausible version in the inode's own entry marks the backtrace as corrupt, so it is rewritten.

**Ancestors.** Their entries are evidence under the ancestor's key, with one descendant for each claim, so that rule cannot name every
backtrace. The scan now flags a backtrace with an ancestor's version above 2^48. The planner reads it again, and rewrites it if that version
is more than 2^48 above the one in the ancestor's own backtrace.

**Rejected.** Rejecting the version in the scan: a directory whose stored version is damaged has one as high, and each recovery would rewrite
every backtrace below it. Such a directory's own backtrace is now rewritten with its version, so that happens at most once.

**Cost.** One appended field, and at least two reads for each flagged backtrace.

**Tests.** `ImplausibleAncestorVersionIsRewritten`, `HighVersionThatTheAncestorHasIsKept`, and `test_damaged_backtrace_version.py`.
