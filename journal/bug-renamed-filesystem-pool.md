# A renamed filesystem's further data pool is not asked for (open)

**Found by** a tester, a model, who read the fix of `bug-reassigned-data-pool.md`, which causes it. A directory's layout named a further
data pool, and its files were only in a lost journal. The MDS map was recreated under a new name without that pool. `recover` exited
with 0, reset the layout with `layout-inferred`, and left the files' objects unreachable. Before that fix it exited with 3 and named the pool.

**Cause.** `query_pool_owners` takes the former name in the pool's tag for another filesystem, and `require_no_detached_pool` then
ignores directories. A directory that looks empty is not known to be empty after a journal loss.

**Not fixed, and not yet tried.**

**Tests.** `test_renamed_filesystem_pool.py`, which is expected to fail. Its control keeps the name.
