# A renamed filesystem's further data pool is not asked for

**Found by** a tester, a model, who read the fix of `bug-reassigned-data-pool.md`, which causes it. A directory's layout named a further
data pool, and its files were only in a lost journal. The MDS map was recreated under a new name without that pool. `recover` exited
with 0, reset the layout with `layout-inferred`, and left the files' objects unreachable. Before that fix it exited with 3 and named the pool.

**Cause.** `query_pool_owners` takes the former name in the pool's tag for another filesystem, and `require_no_detached_pool` then
ignores directories. A directory that looks empty is not known to be empty after a journal loss.

**Fix.** A filesystem whose MDS map is lost still has a metadata pool with its tag. If no other metadata pool has the tag of the data
pool, that may be a former name, and a directory's layout refuses the plan again.

**Cost.** The data pool of a filesystem that was removed with its metadata pool looks the same. The runbook says how to untag it.

**Tests.** `test_renamed_filesystem_pool.py`, and `test_pool_of_a_removed_filesystem_is_refused_until_it_has_another_application`.
