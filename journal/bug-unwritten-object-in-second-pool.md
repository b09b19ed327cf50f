# A leading hole in a second data pool is still reported as `data-missing` (open)

**Found by** a tester, a model, who ran the fix of `bug-unwritten-first-object.md` with a nearly empty first data pool.

**How it showed.** After a journal loss, intact sparse files in the second data pool got `data-missing`. No data object was lost.

**Cause.** `is_backtrace_unwritten` draws no conclusion from an absent copy in an empty PG of the first data pool, even if that pool has
too few objects to fill every PG. The sparse files themselves then make the empty PGs of their own pool count as damaged.

**No fix is possible.** These histories leave the same dentries, empty PGs in both pools, and no journal:

| History | Right finding |
|---|---|
| Sparse files are created, a split stores their dentries, and the journal is lost before the MDS writes their backtraces | none |
| Files with data are created and flushed, and an OSD is lost with the journal and those PGs | `data-missing` |

`EmptyPgOfTheFirstPoolMayHaveLostTheCopy` is the second. The finding assumes the loss, and its detail says that the objects may be holes.

**Test.** `test_unwritten_object_in_second_pool.py`. Its `empty-pgs` case is expected to fail.
