# An append zeroed an inline file (MOUNT-8)

**Found.** By a tester, a model. `echo more >> f` left zeros and `more`, if the inline file had ever been rewritten.

**Cause.** The inline data was copied to object 0, and then taken for stale bytes beyond `truncate_size`.

**Fix.** The hidden bytes are discarded before the copy, which has a transaction of its own.

**Cost.** None.

**Tests.** `test_mount_inline_data.py`.
