# A mount that had been stopped failed a read with EIO (U3)

**Found by** a developer, a model, when `test_no_mixed_view_and_no_misplaced_write` failed on a loaded host. It had failed once in CI too.

**Cause.** The test stops the reading mount until a publisher ends, which took 47 s. librados counts that time toward the timeout of
30 s, so a read that was in flight failed when the mount resumed, although Ceph was healthy.

**Fix.** A thread notices gaps in its own ticks. A request that only reads is repeated if it times out after such a gap. A write still
gives EIO, with its documented unknown outcome.

**Cost.** One more thread.

**Test.** `test_mount_suspended.py`.
