# No file could be created after the data pool was replaced (H10)

**Found.** By a model that copied the data pool with `rados cppool`, and deleted the old one.

**Cause.** The layouts of files followed their objects, but those of the root and of other directories kept the id of the
deleted pool.

**Fix.** A directory whose layout names no data pool gets the first one, keeps its striping and RADOS namespace, and is
reported as `layout-inferred`.

**Cost.** None.

**Tests.** `DeletedPoolTest`, and `test_copied_pool.py`.
