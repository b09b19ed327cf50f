"""The mount serves a published directory although a replaced job has since lost its runs."""

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

STATE_POOL = "nsrebuild.cephfs"


def delete_runs(cluster, namespace):
    for name in cluster.list_objects(STATE_POOL, namespace):
        if name.startswith("run."):
            cluster.open_pool(STATE_POOL, namespace).remove_object(name)


@pytest.mark.parametrize("is_replaced", [True, False], ids=["lost-after-restart", "control-lost-before"])
def test_published_directory_is_readable(cluster, is_replaced):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.make_directories("/healthy")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/file", b"content")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    namespace = cluster.query_nsrebuild("status")["rados_namespace"]
    # The write keeps the job from being rolled back.
    with Mount(cluster, "--read-write") as mount:
        (mount / "healthy/new").write_bytes(b"new")
    if is_replaced:
        cluster.run_nsrebuild("plan", "--yes", "--restart")
    delete_runs(cluster, namespace)
    cluster.run_nsrebuild("plan", "--yes", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    with Mount(cluster) as mount:
        assert (mount / "project/file").read_bytes() == b"content"


@pytest.mark.parametrize("has_plan", [False, True], ids=["during-scan", "unpublished"])
def test_healthy_directory_below_an_unpublished_one_is_readable(cluster, has_plan):
    with cluster.mount_client() as client:
        client.make_directories("/project/healthy")
        client.write_file("/project/healthy/primary", b"content")
        client.link("/project/healthy/primary", "/project/healthy/remote")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/file")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    namespace = cluster.query_nsrebuild("status")["rados_namespace"]
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/healthy/new").write_bytes(b"new")
    if has_plan:
        cluster.run_nsrebuild("plan", "--yes", "--restart")
    else:
        faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan", "--yes", "--restart")
    delete_runs(cluster, namespace)

    with Mount(cluster) as mount:
        assert (mount / "project/healthy/remote").read_bytes() == b"content"
        assert (mount / "project/healthy/new").read_bytes() == b"new"
