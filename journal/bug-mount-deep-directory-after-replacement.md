# The mount hangs in a deep unpublished directory after a job is replaced

**Found by** a tester, a model, by reading, and reproduced on Ceph 16 and 18.

**Steps.** Each directory of a chain has a journaled entry. After `publish --subtree` of another directory, a mount's write and
`plan --restart`, a listing took 0.8 s at depth 10 and 11 s at depth 14. After a second replacement it took 17 s at depth 9. In the first
job it takes 0.02 s at depth 24.

**Cause.** `ViewResolver::get_view` calls `find_prior_frag_tree` for each plan that the view omits, and each call gets the parent's view again.
With k plans that is k^depth calls, and each reads the commit table and the view switch.

**Fix.** `get_view` gets the parent's view once.

**Test.** `test_mount_deep_directory_after_replacement.py`, which failed before, except for its control.
