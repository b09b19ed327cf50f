# `--cluster` in `CEPH_ARGS` was ignored (OPS-6)

**Found by** a tester, a model. `undo` reverted the repair of the default cluster's filesystem of the same name.

**Cause.** librados takes the cluster name only at initialization, which got the constant `ceph`.

**Fix.** It gets the name from `CEPH_ARGS`, as it does the client name.

**Tests.** `test_cluster_name_in_ceph_args_spares_the_default_cluster`.
