# A leading hole in a second data pool is still reported as `data-missing` (open)

**Found by** a tester, a model, who ran the fix of `bug-unwritten-first-object.md` with a nearly empty first data pool.

**How it showed.** After a journal loss, intact sparse files in the second data pool got `data-missing`. No data object was lost.

**Cause.** `is_backtrace_unwritten` draws no conclusion from an absent copy in an empty PG of the first data pool, even if that pool has
too few objects to fill every PG. The sparse files themselves then make the empty PGs of their own pool count as damaged.

**Fix.** None yet. The evidence may be the same as after the loss of both PGs.

**Test.** `test_unwritten_object_in_second_pool.py`. Its `empty-pgs` case is expected to fail.
