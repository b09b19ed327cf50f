"""An MDS serves a moved file from a directory that a killed publisher had written and not committed."""

import stat

import pytest
import rados

from harness import damage
from harness.cluster import Cluster
from harness.interlock import remove_interlock
from harness.interrupted_jobs import create_lost_renames

STATE_POOL = "nsrebuild.cephfs"


def remove_commit(cluster, directory_inode):
    """Leaves the state of a publisher that was killed just before its commit of `directory_inode`."""
    namespace = cluster.query_nsrebuild("status")["rados_namespace"]
    pool = cluster.open_pool(STATE_POOL, namespace)
    for name in cluster.list_objects(STATE_POOL, namespace):
        if name.startswith("published."):
            with rados.WriteOpCtx() as operation:
                pool.remove_omap_keys(operation, (f"{directory_inode:x}",))
                pool.operate_write_op(operation, name)


@pytest.mark.parametrize("is_committed", [False, True], ids=["uncommitted", "control"])
def test_earlier_mode_does_not_return(cluster, is_committed):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    if not is_committed:
        remove_commit(cluster, tree["/target"].inode)
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()
    with cluster.mount_client() as client:
        client.chmod("/target/file", 0o600)
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/target"].inode, "file")
    cluster.recover_filesystem()
    assert stat.S_IMODE(cluster.snapshot_tree()["/target/file"].mode) == 0o600
