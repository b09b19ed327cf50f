# A backtrace with an implausible version is not rewritten (open)

**Found by** a tester, a model, with random bit flips. After the recovery, a scrub reported the file as damaged.

**Cause.** `limit_versions` ignores the claim and sets the backtrace's version to 0. The backtrace still names the right location,
so nothing marks it as stale. A flipped version in an ancestor's entry gives the same scrub error.

**Not fixed, and not yet tried.**

**Test.** `test_damaged_backtrace_version.py`, expected to fail.
