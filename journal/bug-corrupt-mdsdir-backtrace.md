# A corrupt backtrace of an MDS's private directory stayed corrupt

**Found.** By a tester, a model. After `recover`, a scrub reported an error on inode 0x100.

**Cause.** Such a directory needs no backtrace, so its backtrace was never examined.

**Fix.** A corrupt one is rewritten.

**Cost.** None.

**Tests.** `test_corrupt_backtrace_of_a_base_inode_is_rewritten`.
