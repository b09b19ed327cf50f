# A file in a second pool that loses its dentry and its objects returns empty, with no loss of data reported

**Found by** a tester, a model, after removing a dirfrag and the objects of one PG of an erasure-coded pool. A file of 9 MiB
returned with the size 0, as `attributes-lost` and `backtrace-missing`.

**Cause.** `classify_absent_backtrace_object` takes object 0 for unwritten if no dentry is stored, before it looks at the backtrace
copy in the first data pool, which proves that the MDS had written it. With a rebuilt size of 0, nothing else is reported.

**Fix.** The copy is tested first. If neither attributes nor another object give a size, the file may have been empty, so it is
`data-uncertain`. With a later object, it is `data-missing`.

**Cost.** None.

**Test.** `test_lost_object_in_second_pool.py`.
