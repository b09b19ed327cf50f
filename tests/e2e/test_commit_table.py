"""Publication of a depth with more directories than one object of the commit table holds."""

import errno
import os

import pytest

from harness import checks, damage
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

PROJECT_SIZE = 5100


def create_projects(filesystem):
    """Returns the inodes of the projects' subdirectories."""
    paths = [f"/{project}/{index}" for project in ("urgent", "other") for index in range(PROJECT_SIZE)]
    for path in ["/urgent", "/other", *paths]:
        filesystem.mkdir(path, 0o755)
    return [filesystem.get_inode(path) for path in paths]


def count_published(mount, project):
    def is_published(index):
        try:
            return os.listdir(mount / project / str(index)) == []
        except OSError as error:
            assert error.errno == errno.EIO
            return False

    return sum(map(is_published, range(PROJECT_SIZE)))


def test_each_directory_is_committed_in_its_shard(cluster):
    with cluster.mount_client() as client:
        inodes = client.call_function(create_projects)
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, map(format_object_name, inodes))
    cluster.run_nsrebuild("plan")
    with Mount(cluster) as mount:
        cluster.run_nsrebuild("publish", "--subtree", "/urgent", "--yes")
        assert (count_published(mount, "urgent"), count_published(mount, "other")) == (PROJECT_SIZE, 0)
        cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
        status = cluster.query_nsrebuild("status")
        assert status["fenced"] == []
    state_objects = cluster.list_objects("nsrebuild.cephfs", status["rados_namespace"])
    assert {"published.2.0", "published.2.1"} <= set(state_objects)
    cluster.recover_filesystem()
    checks.assert_scrub_clean(cluster)
